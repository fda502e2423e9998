# A resumed import duplicates rows after FLOAT is widened to DOUBLE

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the fixes to storage and tools.
- **Symptom:** Committed rows without a key are inserted again, with exit code 0. With short values such as 0.1, the import is refused.
- **Cause:** Keys and samples use the value after rounding to the column's type.
- **Fix:** Keys are derived under the definition that the table had when the import began, which `SHOW CREATE TABLE ... AS OF` supplies.
- **Cost:** A bisection of the heights for earlier definitions, and key lookups for each; not measured.
- **Test:** `TestResumeAfterSchemaChange` in `internal/tool/importer`. A [progress row](../import.md#resuming-from-a-progress-row) has replaced the keys and the comparison with the table's rows that this fix changed.
