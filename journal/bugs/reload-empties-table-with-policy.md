# A dump fails to load if the table's own policy forbids inserting its rows

- **Status:** not a bug
- **Severity:** other promise
- **Found by:** an independent model-run test of connectors (report connectors/14).
- **Symptom:** A table allowed only drafts to be inserted, and held a signed row. Its dump dropped and created the table, and then failed with 1142. The old rows remained in the history.
- **Cause:** The server sees a dump's rows as ordinary inserts by the loading party, and its `DROP TABLE` before it can know what follows.
- **Fix:** None is possible without breaking policies: an exemption for a table's first rows would let any creator forge other parties' rows or signatures under a policy that appears to exclude that. Omitting the policy from the dump would silently lose it. `docs/guide/policies.md` gives the procedure, which sets the policy after the load, visibly in the history.
- **Cost:** Such a dump needs that manual step.
- **Test:** None. The reproduction still fails.
