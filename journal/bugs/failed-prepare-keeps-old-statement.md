# A failed `PREPARE` left the previous statement of that name executable

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of connectors.
- **Symptom:** `EXECUTE` ran an earlier DELETE instead of failing.
- **Cause:** The old statement was replaced only on success.
- **Fix:** It is removed first, as in MySQL.
- **Cost:** None known.
- **Test:** `TestScripts` in `internal/sql/script_test.go`, with `internal/sql/testdata/failed_statements.txt`. The original reproduction passes.
