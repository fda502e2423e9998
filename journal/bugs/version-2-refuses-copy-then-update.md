# Under format version 2, an identical repetition gets error 1440 if the source of an inserted value has changed

- **Status:** open
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the latest fixes (report checklast/02).
- **Symptom:** A transaction copies an `INT` value into a `VARCHAR` column of a row with a generated ID, and then updates the source row. Its repetition under the same key gets error 1440. So does an `INSERT` of `CONNECTION_ID()` that is repeated on another connection. A client that reacts with a new key applies the request twice. This is a regression: release f416a5f accepts both repetitions. Commits of format version 3 are not affected.
- **Cause:** By reading: `compareWrite` in `internal/sql/engine/unrecorded_repetition.go` evaluates the repetition on rows that the first attempt has updated, and `compareInsert` counts an unmatched row with a generated ID as a difference even if the statement is not reproducible. `CONNECTION_ID()` has one value in both trial runs, so its column is compared. It is not known why the copy passes with a `BIGINT` target.
- **Fix:** None was tried, for lack of time. Next: omit columns that depend on table reads or on the connection from the comparison.
- **Cost:** None known.
- **Test:** `TestCommitWithoutARecordRepeatsAnInsertWhoseSourceChanged` in `internal/sql/engine/repetition_test.go`, expected to fail. The tester's reproduction failed in 2 of 2 runs at 79d7825 and was not rerun.
