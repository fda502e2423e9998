# An upsert that was not deferred applied `INSERT CHECK` although it updated

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of clients and connectors.
- **Symptom:** `INSERT ... ON DUPLICATE KEY UPDATE` or `INSERT IGNORE` of an existing row failed with 1142 if the proposed row violated `INSERT CHECK`. A deferred upsert of the same row succeeded.
- **Cause:** These statements find the duplicate by attempting the insert, which evaluated the policy first.
- **Fix:** `Writer.insertRow` applies `INSERT CHECK` and `OWNER COLUMN` after the unique keys, and a denial records their absence as a read. `REPLACE` always inserts, so it still fails.
- **Cost:** A row that violates both a constraint and the policy gets the constraint's error instead of 1142.
- **Test:** `TestUpsertThatUpdatesIgnoresInsertCheck` and `TestDeniedUpsertConflictsWithAnInsertOfItsKey` in `internal/sql/check_definition_test.go`.
