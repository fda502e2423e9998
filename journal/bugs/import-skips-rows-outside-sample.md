# A repeated import skips absent rows if its first 16 rows are present

- **Status:** fixed
- **Severity:** lost data
- **Found by:** a developer, while fixing report checkstore/03.
- **Symptom:** It exits 0 and reports deleted rows as imported earlier. By reading, a refilled table or another column mapping has the same effect if all 16 rows match.
- **Cause:** Only 16 rows are compared with the table, and keys identify neither the columns nor the instance of the table.
- **Fix:** The sample is gone. Every row of the earlier import is followed through `LEDGER_CHANGES`, and the import resumes only if none was deleted and no column of the file was replaced.
- **Cost:** A repeated import reads the table's history since the first run, and holds a hash per row; not measured. After an `ALTER TABLE`, any deletion causes a refusal.
- **Test:** `TestRowsMissingOutsideSampleAreNotSkipped` and `TestRowsLostInSchemaChangeAreNotSkipped` in `internal/tool/importer/resume_test.go`.
