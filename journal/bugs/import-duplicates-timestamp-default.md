# An import under another time zone duplicated rows with a TIMESTAMP default in parentheses

- **Status:** fixed
- **Severity:** duplicate rows
- **Found by:** an independent model-run check of the last fixes.
- **Symptom:** An appended file for a table without a key left 11 rows instead of 6.
- **Cause:** The comparison took that default for a constant, but each session evaluates it in its own zone.
- **Fix:** It counts as a computed default, which matches any value.
- **Cost:** A repetition does not notice a later update of such a cell.
- **Test:** `TestChangedFileDoesNotDuplicateRows` in `internal/tool/importer`. A [progress row](../import.md#resuming-from-a-progress-row) has replaced the keys and the comparison with the table's rows that this fix changed.
