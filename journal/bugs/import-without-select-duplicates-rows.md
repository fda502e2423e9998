# An account without SELECT duplicated rows when it resumed after a schema change

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of imports.
- **Symptom:** Committed rows without a key were sent again, with only a note.
- **Cause:** Error 1142 in the search for an earlier import started a new one.
- **Fix:** The command stops if it cannot compare a keyless file with a table that has rows. Earlier definitions come from `SHOW CREATE TABLE ... AS OF`, which needs no SELECT, so `--skip-comparison` resumes correctly.
- **Cost:** Such an account needs that flag for a keyless import into a table with rows, and for every repetition.
- **Test:** `TestResumeAfterSchemaChange` in `internal/tool/importer`. A [progress row](../import.md#resuming-from-a-progress-row) has replaced the keys and the comparison with the table's rows that this fix changed.
