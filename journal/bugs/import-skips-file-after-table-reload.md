# An import into a truncated and refilled table stored nothing

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of the fixes to storage and tools.
- **Symptom:** It exited 0 with 29 of 30 rows absent.
- **Cause:** One matching sample was enough to resume if the table was as large as the first chunk.
- **Fix:** Resuming requires that the table holds the values of every imported row.
- **Cost:** Some repetitions need a flag.
- **Test:** `TestRowsOfAnotherTableOrColumnAreNotSkipped` in `internal/tool/importer`. A [progress row](../import.md#resuming-from-a-progress-row) has replaced the keys and the comparison with the table's rows that this fix changed.
