# An import can miss another one that ran under a reverted definition

- **Status:** fixed
- **Severity:** wrong data
- **Found by:** a developer, while fixing [the case with the SELECT privilege](import-duplicates-after-reverted-widening.md).
- **Symptom:** A keyless file is imported between a column's change and its reversal. An account without `SELECT` that repeats it with `--skip-comparison` stores every row again. By reading, so does a run that stalls before its first commit from before the change until after the reversal.
- **Cause:** Keys depend on the definition. Only the change list shows a reverted one, and it needs `SELECT`. `SHOW CREATE TABLE` gives the same text before the change and after the reversal.
- **Fix:** A [progress row](../import.md#resuming-from-a-progress-row) replaces the keys. It does not depend on the definition, and any failure rolls back all open chunks.
- **Cost:** None.
- **Test:** `TestResumeAfterSchemaChange` in `internal/tool/importer`.
