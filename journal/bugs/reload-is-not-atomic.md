# A failed load of a dump leaves its database partly replaced

- **Status:** open
- **Severity:** lost data, which remains in the history
- **Found by:** an independent model-run test.
- **Symptom:** The tables before the refused one keep the dump's rows, and views are placeholders or, after `DROP DATABASE`, absent. A refused `CREATE DATABASE` leaves the database dropped. A lost connection or a retryable error leaves the present table dropped or partly filled.
- **Cause:** Each statement of a dump commits separately, as in MySQL. The [restoration after a refusal](reload-empties-table-with-policy.md) covers only tables, and runs in the loading session. It [no longer drops another session's rows](restoration-drops-concurrent-rows.md).
- **Fix:** None is safe. The options fail on paper:

  | Option | Failure |
  |---|---|
  | The server loads under hidden names, and switches at the dump's end | The protocol marks no end. The only sign of a dump is that `unique_checks` and `foreign_key_checks` are 0, which migrations and loaders also set, and many never reset them. A disconnect would then either discard acknowledged commits or publish half a dump |
  | A refusal also restores the earlier tables | A client that continues after errors loses tables whose load was acknowledged, and a crash still restores nothing |
  | A transaction that spans the dump | It is limited by `max_transaction_bytes` and expires after 10 s |
  | A command of our own that loads into a new database and switches | `mariadb < dump.sql` stays as it is. The switch is already one `RENAME TABLE`, except for views and for tables that a rule reads |

- **Cost:** To replace all tables or none, [load into a new database and switch](../../docs/guide/clients.md#replacing-tables-from-a-dump).
- **Test:** `TestFailedReloadLeavesTheDatabaseUnchanged` in `internal/sql/reload_test.go` is expected to fail. `TestDumpInAnotherDatabaseReplacesTheTablesAtomically` covers the switch.
