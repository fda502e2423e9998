# An import of the same values into other columns stored nothing

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of the fixes to storage and tools (report checkstore/01).
- **Symptom:** It exited 0 and reported every row as imported earlier.
- **Cause:** Version 2 keys do not identify columns, and one matching sample was enough to resume.
- **Fix:** Keys include the column names.
- **Cost:** None known.
- **Test:** `TestOtherColumnMappingIsNotSkipped` in `internal/tool/importer/resume_test.go`.
