# `--skip-comparison` imported a file twice after a widening was reverted

- **Status:** fixed
- **Severity:** wrong data
- **Found by:** an independent model-run test of connectors.
- **Symptom:** A keyless file was imported while a DECIMAL column was wider. After the column was changed back, a repetition with `--skip-comparison` stored every row again.
- **Cause:** The bisection for earlier definitions misses a reverted one. Only the comparison read the change list for those.
- **Fix:** If `--skip-comparison` finds no earlier import of a keyless file, it also looks up the keys of the definitions in the change list. [Two cases remain](import-misses-reverted-definition.md).
- **Cost:** Such an import into a table with rows reads the table's whole change list. On a loaded machine, a file of one row took 3.8 s after 500,000 changes, 6.9 s after 1,000,000, and 16.6 s after 900,000 in 3,000 batches on a pruned node. It took 0.1 s before the fix. Linear extrapolation gives about 4 hours at two billion changes.
- **Test:** `TestResumeAfterSchemaChange` in `internal/tool/importer`. A [progress row](../import.md#resuming-from-a-progress-row) has replaced the keys and the comparison with the table's rows that this fix changed.
