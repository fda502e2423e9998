# An import on a stale node reported unwritten rows

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of connectors.
- **Symptom:** It exited 0 with an empty table.
- **Cause:** Keys were chosen from a stale lookup.
- **Fix:** `FindReceipt` refuses a stale answer.
- **Cost:** None known.
- **Test:** `TestStaleNodeReportsNoSkippedRows` in `internal/tool/importer/resume_test.go`. The original reproduction passes.
