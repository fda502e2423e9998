# An import of the same values into other columns stored nothing

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of the fixes to storage and tools.
- **Symptom:** It exited 0 and reported every row as imported earlier.
- **Cause:** Version 2 keys do not identify columns, and one matching sample was enough to resume.
- **Fix:** Keys include the column names.
- **Cost:** None known.
- **Test:** `TestRowsOfAnotherTableOrColumnAreNotSkipped` in `internal/tool/importer`. A [progress row](../import.md#resuming-from-a-progress-row) has replaced the keys and the comparison with the table's rows that this fix changed.
