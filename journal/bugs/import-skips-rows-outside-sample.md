# A repeated import skips absent rows if its first 16 rows are present

- **Status:** fixed
- **Severity:** lost data
- **Found by:** a developer, while fixing another bug.
- **Symptom:** It exits 0 and reports deleted rows as imported earlier. By reading, a refilled table or another column mapping has the same effect if all 16 rows match.
- **Cause:** Only 16 rows are compared with the table, and keys identify neither the columns nor the instance of the table.
- **Fix:** The sample is gone. Resuming requires that the table holds the values of every imported row.
- **Cost:** See [the later fix](import-skips-replaced-values.md).
- **Test:** `TestRowsOfAnotherTableOrColumnAreNotSkipped` in `internal/tool/importer`. A [progress row](../import.md#resuming-from-a-progress-row) has replaced the keys and the comparison with the table's rows that this fix changed.
