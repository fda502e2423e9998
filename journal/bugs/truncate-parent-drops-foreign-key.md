# Truncating a parent under `foreign_key_checks = 0` removed its children's foreign keys for everyone

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of transactions.
- **Symptom:** Other connections committed orphans, and after a kill of the node the key was gone permanently.
- **Cause:** The statement dropped the keys from the ledger and kept their definitions in the connection.
- **Fix:** The keys become [unvalidated](../unvalidated-foreign-keys.md), and the same transaction links them to the emptied table. They still bind every other connection and party.
- **Cost:** The statement fails with 1235 until format version 3 is active.
- **Test:** `TestScripts/unvalidated_keys` in `internal/sql/script_test.go`. The reproduction passes.
