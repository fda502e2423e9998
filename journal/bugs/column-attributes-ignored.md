# INVISIBLE, `REAL_AS_FLOAT` and `ALLOW_INVALID_DATES` had no effect

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of SQL results.
- **Symptom:** Each was accepted without an error or a note.
- **Cause:** The grammar discards INVISIBLE, and no code read the two modes.
- **Fix:** `REAL_AS_FLOAT` makes a REAL column a FLOAT; `CAST(... AS REAL)` remains a DOUBLE. The other two fail with error 1235.
- **Cost:** INVISIBLE indexes are refused too.
- **Test:** `TestScripts/column_definitions`, which runs `internal/sql/testdata/column_definitions.txt`.
