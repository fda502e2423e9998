# A resumed import duplicated rows after a column was widened

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of connectors.
- **Symptom:** Committed rows were sent again.
- **Cause:** Keys hashed column names and typed literals.
- **Fix:** Keys are derived under the definition that the table had when the import began.
- **Cost:** A bisection of the heights for earlier definitions, and key lookups for each; not measured.
- **Test:** `TestResumeAfterSchemaChange` in `internal/tool/importer`. A [progress row](../import.md#resuming-from-a-progress-row) has replaced the keys and the comparison with the table's rows that this fix changed.
