# A dump fails to load if the table's own policy forbids inserting its rows

- **Status:** open
- **Severity:** other promise
- **Found by:** an independent model-run test of connectors (report connectors/14), and an independent model-run test of the fixes to expressions (report checksql/05).
- **Symptom:** A table allowed only drafts to be inserted, and held a signed row. Its dump dropped and created the table, and then failed with 1142. The old rows remained in the history. If the policy binds the owner, a second load needs a quorum for its `DROP TABLE`.
- **Cause:** The server sees a dump's rows as ordinary inserts by the loading party, and its `DROP TABLE` before it can know what follows.
- **Fix:** None; these designs were considered and not built. The dump should create the table with OWNER rules and set the policy after its rows, but `mariadb-dump` prints only one `SHOW CREATE TABLE`, before the rows. If the server postponed the policy until the rows end, `CREATE TABLE` would succeed without its policy, and an interrupted load would silently leave the owner unrestricted. An exemption for a table's first rows would let any creator forge other parties' rows or signatures under a policy that appears to exclude that. Omitting the policy from the dump would silently lose it. `docs/guide/policies.md` gives the procedure, which sets the policy after the load, visibly in the history.
- **Cost:** Such a dump needs that manual step.
- **Test:** `TestPrintedTableAcceptsItsOwnRows` in `internal/sql/check_definition_test.go` is an expected failure. The reproduction still fails.
