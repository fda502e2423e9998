# An import that repeats a row cannot resume after RENAME COLUMN

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the fixes to storage and tools.
- **Symptom:** It stops with "Unknown column" and writes nothing.
- **Cause:** The overlap check reads the table `AS OF` an earlier height with the present column names.
- **Fix:** The check reads the table with its present definition, and `LEDGER_CHANGES`, which follows renamed columns.
- **Cost:** None known.
- **Test:** `TestValidResumeIsAccepted` in `internal/tool/importer`. A [progress row](../import.md#resuming-from-a-progress-row) has replaced the keys and the comparison with the table's rows that this fix changed.
