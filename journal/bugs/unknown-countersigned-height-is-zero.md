# `ledger.parties` showed 0 for an unknown height

- **Status:** partly fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the console (report console/11).
- **Symptom:** After a verifier's restart, a party whose verifier was down had the countersigned height 0.
- **Cause:** A missing entry was read as 0.
- **Fix:** The column is NULL, and the console says "unknown". The status API, `vinterdb status` and the metrics still use 0 for an unknown height.
- **Cost:** A query for lagging parties must also test for NULL.
- **Test:** `TestScripts` with `internal/sql/testdata/history.txt`.
