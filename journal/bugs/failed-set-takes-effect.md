# A failed `SET` kept its earlier assignments

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of earlier leads.
- **Symptom:** After `SET autocommit = 0, time_zone = <invalid>` failed, an acknowledged INSERT was lost with the connection. With `autocommit = 1`, the failed statement committed.
- **Cause:** Each value was validated as it was assigned.
- **Fix:** The assignments first run on a copy of the session that has no transaction.
- **Cost:** A `SET` of several variables does its work twice; not measured.
- **Test:** `TestScripts` in `internal/sql/script_test.go`, with `internal/sql/testdata/failed_statements.txt`. The original reproduction passes.
