# A dump emptied a table whose own policy forbids inserting its rows

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of connectors, and an independent model-run test of the fixes to expressions.
- **Symptom:** A table allowed only drafts to be inserted, and held a signed row. Its dump dropped and created the table, and then failed with 1142. The old rows remained in the history. `CREATE BY` and `REFERENCES BY` could likewise fail the `CREATE TABLE` after the drop.
- **Cause:** The server sees a dump's rows as ordinary inserts by the loading party, and its `DROP TABLE` before it can know what follows.
- **Fix:** In a dump, `DROP TABLE` and `DROP DATABASE` plan each table's printed definition and apply the recompiled policy and checks to its present rows, and fail if either is refused. They also authorize the foreign keys in both directions, the views and the database; `DROP VIEW` does likewise. `CREATE` suffices for the dump's `LOCK TABLES` and `DISABLE KEYS`. A first version missed those privileges, the recompiled checks and the policies that the dump restores, as an independent model-run test showed. Such a dump cannot load unchanged. An exemption for a table's first rows would let any creator forge other parties' rows under a policy that appears to exclude that. If the server postponed the policy until the rows end, an interrupted load would silently leave the owner unrestricted. `docs/guide/policies.md` gives the procedure, which sets the policy after the load, visibly in the history.
- **Final fix:** The check at the drop shows that the session can create and fill the old table. So if the dump's `CREATE TABLE`, `INSERT` or `REPLACE` for that table is refused, the session does that, from the history, before it returns the error. Postponing the drop, or loading under another name, was rejected: foreign keys and policies follow a rename, and a crash would leave hidden tables. The session drops the partly loaded table only if it has written all of its row versions.
- **Cost:** Such a dump needs that manual step, also if it has no rows. The drop scans a table that has `OWNER COLUMN` or a check. Restoring takes as long as loading the old rows, and is not atomic. A load that ends by a lost connection or a retryable error restores nothing, as in MySQL: repeat it. A failed load also [leaves views unreadable](failed-reload-loses-views.md) and [other tables replaced](reload-is-not-atomic.md).
- **Test:** `TestDumpKeepsATableWhoseRowsItCannotInsert` and `TestDumpKeepsATableThatItCannotCreate` in `internal/sql/reload_test.go`. A load with `mariadb` now fails at the drop and keeps the rows. `TestDumpKeepsObjectsThatItsRestoredPoliciesExclude` and `TestDumpChecksPrivilegesAtItsDrop` cover policies and privileges. `TestDumpWithAForbiddenRowKeepsThePresentRows`, `TestReplacingDumpWithoutDeleteKeepsThePresentRows`, `TestRefusedReloadRestoresEveryValueAndTheTablesThatItDidNotReach` and `TestRefusalRestoresNoTableThatWasLoadedOrThatAnotherSessionWrote` cover the restoration.
