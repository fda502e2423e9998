# A CHECK constraint read a TIMESTAMP in UTC

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of frameworks.
- **Symptom:** Outside UTC, `CHECK (placed <= deadline)` admitted a row that a query found with `placed > deadline`.
- **Cause:** Replay has no time zone, and `lower` treated TIMESTAMP and DATETIME as one type in checks.
- **Fix:** A check may not depend on the zone. A literal that is compared with a TIMESTAMP column is stored with an offset, and other such conditions
  are refused.
- **Cost:** A check cannot compare a TIMESTAMP column with a DATE or DATETIME column. Earlier checks with a TIMESTAMP literal appear in
  `ledger.suspect_checks`.
- **Test:** `TestScripts/check_agreement`, which runs `internal/sql/testdata/check_agreement.txt`. The original reproduction passes through the
  refusal.
