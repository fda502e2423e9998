# Reloading parents with `REPLACE` under `foreign_key_checks = 0` deleted their children

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of transactions and one of clients.
- **Symptom:** A `--replace` dump loaded without an error, emptied a table with `ON DELETE CASCADE` and cleared a column with `SET NULL`.
- **Cause:** The setting postponed only restricting actions, and only inside a transaction.
- **Fix:** It disables all referential actions. Replay still aborts a transaction that leaves an orphan.
- **Cost:** Under the setting, a statement that relied on a cascade fails with 1451. In autocommit a violation is found by replay, so its aborted attempts enter the ledger.
- **Test:** `TestScripts/foreign_keys` in `internal/sql/script_test.go`. Both reproductions pass.
