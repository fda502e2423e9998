# An edited file duplicated rows without a key

- **Status:** partly fixed
- **Severity:** lost data
- **Found by:** the project's own records (report K16).
- **Symptom:** Imported rows were sent again.
- **Cause:** An edit changes the idempotency keys.
- **Fix:** The next 16 rows are sought in the table. Overlaps outside that sample, or of rows updated since, remain undetected; keys that can be listed would close the gap.
- **Cost:** Up to one table scan, and refusals of similar files; not measured.
- **Test:** `TestChangedFileDoesNotDuplicateRows` in `internal/tool/importer/resume_test.go`. `TestOverlapOutsideSampleDoesNotDuplicateRows` is expected to fail for both gaps.
