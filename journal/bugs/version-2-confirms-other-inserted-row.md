# Under format version 2, a reused idempotency key confirms an INSERT of another row without storing it

- **Status:** open
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the latest fixes (report checklast/01).
- **Symptom:** A client reuses a key that committed under format version 2 for a different row. The request reports one affected row instead of error 1440, and the row is not stored. It happens if the rows differ in a `DATE` or `DATETIME` primary key, if the statement is `REPLACE`, `INSERT IGNORE` or an upsert, or if it calls `UUID()`. Release f416a5f has the same fault; commits of format version 3 do not. The tester also saw, once, a confirmed `DELETE` under the key of that row's `INSERT` or `UPDATE`, and a confirmed `UPDATE` with another `IN` list; these have no test.
- **Cause:** By reading: such a commit has no request record, so `compareInsert` in `internal/sql/engine/unrecorded_insert.go` compares rows. It omits all temporal columns, tolerates a missing row unless the `INSERT` is plain, and compares no column of an autocommit `INSERT` that uses random bytes.
- **Fix:** None was tried, for lack of time. Next: omit only the columns that depend on the clock or on random bytes, and refuse an explicit primary key that the committed snapshot lacks.
- **Cost:** None known.
- **Test:** `TestCommitWithoutARecordRefusesAnotherInsertedRow` in `internal/sql/engine/repetition_test.go`, expected to fail. The tester's reproduction failed in 2 of 2 runs at 79d7825 and was not rerun.
