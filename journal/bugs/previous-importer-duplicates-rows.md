# The f416a5f importer duplicates rows that a later importer committed

- **Status:** open
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the fixes to storage and tools (report checkstore/04).
- **Symptom:** Repeating an import without a key with the earlier executable stores every row twice.
- **Cause:** That executable looks only for version 1 keys.
- **Fix:** Not attempted, for lack of time. Try recording the version 1 key of each chunk too.
- **Cost:** None known.
- **Test:** `TestVersion1ImporterSkipsCommittedRows` in `internal/tool/importer/resume_test.go` is expected to fail. It sends the earlier importer's key and statement.
