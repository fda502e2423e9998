# Under format version 2, an identical repetition gets error 1440 if the source of an inserted value has changed

- **Status:** partly fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the latest fixes (report checklast/02).
- **Symptom:** A transaction copies an `INT` value into a `VARCHAR` column of a row with a generated ID, and then updates the source row. Its repetition under the same key gets error 1440. So does an `INSERT` of `CONNECTION_ID()` that is repeated on another connection. A client that reacts with a new key applies the request twice. This is a regression: release f416a5f accepts both repetitions. Commits of format version 3 are not affected.
- **Cause:** The repetition was evaluated on rows that the first attempt had updated. `CONNECTION_ID()` had one value in both trial runs, so its column was compared.
- **Fix:** That of [the related bug](version-2-confirms-other-inserted-row.md): a transaction's statements also run on the commit's snapshot. Still open, without a test: 1440 if a row expired between `UPDATE ... WHERE expires > NOW(6)` and `COMMIT`, if the transaction continued after error 1146, if a `REPLACE` repeats a unique value in a table with a child table, and for rare outcomes of `RAND()`.
- **Cost:** As described there.
- **Test:** `TestCommitWithoutARecordRepeatsDependentAndVariableWrites` and `TestCommitWithoutARecordAllowsAnOmittedInsert` in `internal/sql/engine/repetition_test.go`. The original reproduction was not rerun.
