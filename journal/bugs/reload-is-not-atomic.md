# A failed load of a dump leaves its database partly replaced

- **Status:** open
- **Severity:** lost data, which remains in the history
- **Found by:** an independent model-run test.
- **Symptom:** The tables before the refused one keep the dump's rows, and views are placeholders or, after `DROP DATABASE`, absent. A refused `CREATE DATABASE` leaves the database dropped. A lost connection or a retryable error leaves the present table dropped or partly filled.
- **Cause:** Each statement of a dump commits separately, as in MySQL. The [restoration after a refusal](reload-empties-table-with-policy.md) covers only tables, and runs in the loading session. It [no longer drops another session's rows](restoration-drops-concurrent-rows.md).
- **Fix:** Not attempted. A whole fix needs a transaction that spans schema statements.
- **Cost:** Stop the writers, and try a dump in a new database first.
- **Test:** `TestFailedReloadLeavesTheDatabaseUnchanged` in `internal/sql/reload_test.go` is expected to fail.
