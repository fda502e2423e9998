# `BATCH LIMIT` continued on a table that was dropped and created again

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** a developer, by reading `checkSamePrimaryKey`.
- **Symptom:** The statement applied the old table's remaining keys to the new table, and reported success.
- **Cause:** Any table with the name was taken for a rewrite once the old table no longer existed.
- **Fix:** The table must be the one of the previous transaction, or its direct successor by a rewrite or `TRUNCATE`.
- **Cost:** Two rewrites between two of the statement's transactions stop it.
- **Test:** `TestBatchStopsWhenItsKeyNamesAnotherColumn` in `internal/sql/engine/batch_test.go`.
