# `BATCH LIMIT` succeeded without most rows when another column took the key's name

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the core under faults.
- **Symptom:** An UPDATE without a condition changed a few dozen of 3,000 rows while a migration renamed two columns.
- **Cause:** Each transaction selected its rows by column name, with the values of the column that had the name at the start.
- **Fix:** Each transaction checks that the names still denote the same table and key columns. Otherwise the statement stops and reports its progress.
- **Cost:** A rewrite of the table also stops the statement.
- **Test:** `TestBatchStopsWhenItsKeyNamesAnotherColumn` in `internal/sql/engine/batch_test.go`. The original reproduction passes.
