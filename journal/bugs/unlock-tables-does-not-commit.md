# `UNLOCK TABLES` did not commit

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of transactions and one of clients.
- **Symptom:** With autocommit off, a dump loaded without an error and left its last table empty.
- **Cause:** The connection did not record an accepted `LOCK TABLES ... WRITE`.
- **Fix:** It records the lock until `UNLOCK TABLES`, which then commits, or until `BEGIN`.
- **Cost:** None known.
- **Test:** `TestScripts/table_locks` in `internal/sql/script_test.go`. Both reproductions pass.
