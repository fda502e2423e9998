# Two connections held `LOCK TABLES ... WRITE` and lost an update

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of documented behavior.
- **Symptom:** Under `unique_checks = 0`, both read a counter and wrote it back, and it rose by one.
- **Cause:** The lock was accepted for dumps, but excludes nobody.
- **Fix:** Under it, every statement that reads or changes existing rows through a query, `UPDATE`, `DELETE` or upsert fails with 1235. Running the locked statements as one transaction was no option: a dump's table exceeds the transaction limits.
- **Cost:** Programs that use the lock for exclusion must use a transaction. Other connections can still see a table between two inserts under the lock.
- **Test:** `TestScripts/table_locks` in `internal/sql/script_test.go`. The reproduction passes, by the refusal.
