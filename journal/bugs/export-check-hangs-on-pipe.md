# The check of an export hung on a named pipe

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of exports.
- **Symptom:** `verify` and `vinterdb sql --export` never returned if one of the export's files was a named pipe, which a tar file can hold.
- **Cause:** Opening a pipe blocks until it has a writer.
- **Fix:** Each file of an export must be a regular one. Otherwise the check fails.
- **Cost:** One `stat` per file.
- **Test:** `TestExportWithANamedPipeIsRejected` in `internal/audit/auditor/database_export_test.go`.
