# An edited file duplicated rows without a key

- **Status:** partly fixed
- **Severity:** lost data
- **Found by:** the project's own records (report K16).
- **Symptom:** Imported rows were sent again.
- **Cause:** An edit changes the idempotency keys.
- **Fix:** All unsent rows are compared with the rows as they were inserted, from the table's history. The file is refused if it repeats most rows of one transaction, or if most of its rows are repeated. A smaller overlap is still imported: it cannot be told from another file with some equal rows.
- **Cost:** A scan of the table's history, a hash per row in memory, and refusals of similar files; not measured.
- **Test:** `TestChangedFileDoesNotDuplicateRows` and `TestOverlapOutsideSampleDoesNotDuplicateRows` in `internal/tool/importer/resume_test.go`. `TestSmallOverlapDoesNotDuplicateRows` is expected to fail.
