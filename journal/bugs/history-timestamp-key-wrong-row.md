# A TIMESTAMP key selected another row's history

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of SQL results.
- **Symptom:** Outside UTC, `LEDGER_HISTORY` returned a row that differs by the zone's offset.
- **Cause:** The UTC value was taken for a local DATETIME.
- **Fix:** The argument's type decides the conversion.
- **Cost:** None known.
- **Test:** The cases in `internal/sql/testdata/history.txt`. The original reproduction passes.
