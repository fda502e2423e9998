# An upsert that is not deferred applies `INSERT CHECK` although it updates

- **Status:** open
- **Severity:** other promise
- **Found by:** an independent model-run test of clients and connectors.
- **Symptom:** `INSERT ... ON DUPLICATE KEY UPDATE` of an existing row fails with 1142 if the proposed row violates `INSERT CHECK`. A deferred upsert of the same row succeeds.
- **Cause:** `Writer.insertOrFindDuplicate` finds the duplicate by attempting the insert, which evaluates the policy first.
- **Fix:** Not attempted. It should look up the unique keys before it reports the violation.
- **Cost:** Such a row needs an `UPDATE`.
- **Test:** `TestUpsertThatUpdatesIgnoresInsertCheck` in `internal/sql/check_definition_test.go` is an expected failure.
