# An edited file duplicated rows without a key

- **Status:** fixed
- **Severity:** lost data
- **Found by:** the project's own records.
- **Symptom:** Imported rows were sent again.
- **Cause:** An edit changes the idempotency keys.
- **Fix:** A file with a keyless row is refused if any unsent row equals a row of the table, as it is or as it was inserted. An earlier attempt refused only large overlaps, compared texts that differed for large and small DOUBLE values, and ignored the present rows; an independent model-run test of imports duplicated rows through each gap.
- **Cost:** A file with new rows that equal stored ones needs `--skip-comparison`. The table and its history are read: 11 s for 400,000 rows on a loaded machine.
- **Test:** `TestChangedFileDoesNotDuplicateRows` in `internal/tool/importer`. A [progress row](../import.md#resuming-from-a-progress-row) has replaced the keys and the comparison with the table's rows that this fix changed.
