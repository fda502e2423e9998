# A repeated import reported rows as stored whose values the table did not hold

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of imports.
- **Symptom:** Exit code 0 after a column was replaced by a renamed one, or after rows were deleted and inserted with other values in one transaction. After an update of the primary key, all rows were written again.
- **Cause:** The importer inferred from the history whether rows were still there. It counted an update as harmless, and a changed primary key as a deletion.
- **Fix:** The inference is removed. A row is skipped only if a receipt covers it and the table holds its values now. Otherwise the command stops, unless the table is empty or unique keys protect a truncated one.
- **Cost:** A repetition after an update of imported values, or after the deletion of all imported rows from a table that has others, needs a flag. A repetition reads the table: 7.0 s for 400,000 rows on a loaded machine, against 2.0 s with f416a5f.
- **Test:** `TestRowsOfAnotherTableOrColumnAreNotSkipped` in `internal/tool/importer`. A [progress row](../import.md#resuming-from-a-progress-row) has replaced the keys and the comparison with the table's rows that this fix changed.
