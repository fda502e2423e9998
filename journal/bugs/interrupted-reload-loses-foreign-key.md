# An interrupted load of a dump removed the foreign key of a table outside the dump

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of clients.
- **Symptom:** After a node restart during the load, the repeated load succeeded and the child accepted orphans. A rename, a concurrent orphan or `ALTER BY QUORUM` also lost the key.
- **Cause:** `DROP TABLE` of the parent moved the key into the connection, which tried once to add it again.
- **Fix:** The key stays in the ledger with its [parent's name](../unvalidated-foreign-keys.md). The load that creates the parent again validates it, which needs no quorum.
- **Cost:** The `DROP TABLE` fails with 1235 until format version 3 is active.
- **Test:** `TestScripts/unvalidated_keys` in `internal/sql/script_test.go`. The reproduction passes.
