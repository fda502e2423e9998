# An import can miss another one that ran under a reverted definition

- **Status:** open
- **Severity:** wrong data
- **Found by:** a developer, while fixing [the case with the SELECT privilege](import-duplicates-after-reverted-widening.md).
- **Symptom:** A keyless file is imported between a column's change and its reversal. An account without `SELECT` that repeats it with `--skip-comparison` stores every row again. By reading, so does a run that stalls before its first commit from before the change until after the reversal.
- **Cause:** Keys depend on the definition. Only the change list shows a reverted one, and it needs `SELECT`. `SHOW CREATE TABLE` gives the same text before the change and after the reversal.
- **Fix:** None. Reading the change list was tried, and is denied to this account. A refusal would end all keyless imports without `SELECT` into tables with rows. Keys that ignore the definition would not match those of earlier releases.
- **Cost:** None.
- **Test:** `TestImportWithoutSelectMissesRevertedDefinition` in `internal/tool/importer/definition_test.go`, an expected failure.
