# An upsert or `INSERT IGNORE` reported a written row without its ID

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** independent model-run tests of frameworks and of the core under faults.
- **Symptom:** A statement that changed nothing on its snapshot wrote at its ledger position, and reported the ID 0 or kept the previous `LAST_INSERT_ID()`. Under `CLIENT_FOUND_ROWS`, the opposite race looked like an insert.
- **Cause:** The outcome has only a count, from which the origin cannot derive an ID.
- **Fix:** On a table with `AUTO_INCREMENT`, a row that changes nothing on the snapshot is not deferred. A committed count that means "unchanged" clears the ID.
- **Cost:** Such a statement reads its row and can be retried.
- **Test:** `TestStatementThatChangesNothingOnItsSnapshotTakesEffect` and `TestUpsertThatChangesNothingAtItsPositionReportsNoID` in `internal/sql/engine/write_race_test.go`.
