# Under format version 2, a reused idempotency key confirms an INSERT of another row without storing it

- **Status:** partly fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the latest fixes (report checklast/01).
- **Symptom:** A client reuses a key that committed under format version 2 for a different row. The request reports one affected row instead of error 1440, and the row is not stored. It happens if the rows differ in a `DATE` or `DATETIME` primary key, if the statement is `REPLACE`, `INSERT IGNORE` or an upsert, or if it calls `UUID()`. Release f416a5f has the same fault; commits of format version 3 do not. The tester also saw, once, a confirmed `DELETE` under the key of that row's `INSERT` or `UPDATE`, and a confirmed `UPDATE` with another `IN` list.
- **Cause:** Such a commit has no request record, so its rows were compared. The comparison omitted all temporal columns, tolerated a missing row unless the `INSERT` was plain, and compared no column of an autocommit `INSERT` that used random bytes.
- **Fix:** One rule replaces those cases. Each statement runs on the commit's snapshot plus the writes matched so far, and the commit must have every row that it changes. Further trial runs with another clock, random values, generated IDs and connection ID find the parts that may differ. Still open, without a test: an update or delete of other rows is confirmed if `NOW()` or `RAND()` selects them and the statement calls `UUID()`, or another statement of the transaction matches.
- **Cost:** Up to 4 trial runs of a statement, or 32 with random values, and twice that in a transaction. The time was not measured. Two requests that differ only inside such a variable value cannot be told apart.
- **Test:** `TestCommitWithoutARecordRefusesAnotherInsertedRow` and `TestCommitWithoutARecordRefusesAnotherChange` in `internal/sql/engine/repetition_test.go`. The original reproduction was not rerun.
