# The privileges `SHOW VIEW` and `LOCK TABLES` had no effect

- **Status:** fixed
- **Severity:** security
- **Found by:** an independent model-run test of guards and stress.
- **Symptom:** An account without them read view definitions and locked tables.
- **Cause:** Nothing checked them.
- **Fix:** `SHOW CREATE VIEW`, `information_schema.views` and `LOCK TABLES` check them.
- **Cost:** Accounts that dump need both privileges, as in MySQL.
- **Test:** `TestScripts` in `internal/sql/script_test.go`, with `internal/sql/testdata/account_scope.txt`. The original reproduction passes.
