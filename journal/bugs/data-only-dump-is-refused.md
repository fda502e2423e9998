# A `--no-create-info` dump could not be loaded

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of clients.
- **Symptom:** Its `LOCK TABLES` failed with 1235.
- **Cause:** The lock was accepted only under `unique_checks = 0`, which such a dump does not set.
- **Fix:** The lock is always accepted, and also lets an oversized INSERT be split.
- **Cost:** None known. A `--compact` dump has neither marker, so its oversized INSERT cannot be told from one that must be atomic. It fails with 1197 and stores nothing of that statement, unless the client sets `unique_checks = 0`.
- **Test:** `testLongDump` in `test/clients/mariadb_test.go`, and `TestScripts/table_locks` in `internal/sql/script_test.go`. The reproduction passes.
