# An acknowledged foreign key was lost with its connection or node

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of documented behavior.
- **Symptom:** After `CREATE TABLE` under `foreign_key_checks = 0` and a kill of the origin, the table had no foreign key.
- **Cause:** The key stayed in the connection's memory until the setting was 1 again.
- **Fix:** Format version 3 stores it at once as an [unvalidated key](../unvalidated-foreign-keys.md), by name if its parent is absent. Under version 2 the key is added and validated at once, or refused with 1235.
- **Cost:** A format change. Most dumps with foreign keys need version 3. A connection that closes without resetting the setting leaves its keys unvalidated until `ALTER TABLE ... ENABLE KEYS`.
- **Test:** `TestScripts/unvalidated_keys` in `internal/sql/script_test.go`, and `internal/replay/foreign_keys_test.go`. The reproduction passes.
