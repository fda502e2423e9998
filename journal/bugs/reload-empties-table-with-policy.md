# A dump fails to load if the table's own policy forbids inserting its rows

- **Status:** open
- **Severity:** other promise
- **Found by:** an independent model-run test of connectors (report connectors/14), and an independent model-run test of the fixes to expressions (report checksql/05).
- **Symptom:** A table allowed only drafts to be inserted, and held a signed row. Its dump dropped and created the table, and then failed with 1142. The old rows remained in the history. If the policy binds the owner, a second load needs a quorum for its `DROP TABLE`.
- **Cause:** The server sees a dump's rows as ordinary inserts by the loading party, and its `DROP TABLE` before it can know what follows.
- **Fix:** Not attempted, for lack of time. Next: have the dump create the table with OWNER rules and set the policy after its rows. An exemption for a table's first rows would let any creator forge other parties' rows or signatures under a policy that appears to exclude that. Omitting the policy from the dump would silently lose it. `docs/guide/policies.md` gives the procedure, which sets the policy after the load, visibly in the history.
- **Cost:** Such a dump needs that manual step.
- **Test:** `TestPrintedTableAcceptsItsOwnRows` in `internal/sql/check_definition_test.go` is an expected failure. The reproduction still fails.
