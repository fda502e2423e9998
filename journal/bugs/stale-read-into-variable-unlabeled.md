# A stale read into a variable had no warning

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the core under faults.
- **Symptom:** `SELECT ... INTO` and `SET @v = (SELECT ...)` returned old data without warning 1642.
- **Cause:** Only result sets added the warning.
- **Fix:** OK packets add it too.
- **Cost:** None known.
- **Test:** `TestScripts` in `internal/sql/script_test.go`, with `internal/sql/testdata/transactions.txt`. The original reproduction passes.
