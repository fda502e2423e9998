# An import into a truncated table stored nothing

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of connectors.
- **Symptom:** All rows were reported as imported earlier.
- **Cause:** One equal key counted as the earlier import.
- **Fix:** Resuming requires that the table holds the values of every imported row. If it was truncated and the rows have unique keys, the import starts over.
- **Cost:** Some repetitions need a flag.
- **Test:** `TestRowsOfAnotherTableOrColumnAreNotSkipped` in `internal/tool/importer`. A [progress row](../import.md#resuming-from-a-progress-row) has replaced the keys and the comparison with the table's rows that this fix changed.
