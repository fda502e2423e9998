# An empty key column let an import start over

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of connectors.
- **Symptom:** Updated rows were inserted again.
- **Cause:** A key in the header was assumed to reject duplicates.
- **Fix:** Every row must have a key.
- **Cost:** None known.
- **Test:** `TestChangedFileDoesNotDuplicateRows` in `internal/tool/importer`. A [progress row](../import.md#resuming-from-a-progress-row) has replaced the keys and the comparison with the table's rows that this fix changed.
