# A resumed import duplicates rows after FLOAT is widened to DOUBLE

- **Status:** open
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the fixes to storage and tools (report checkstore/02).
- **Symptom:** Committed rows without a key are inserted again, with exit code 0. With short values such as 0.1, the import is refused.
- **Cause:** Keys and samples use the value after rounding to the column's type.
- **Fix:** Not attempted, for lack of time. Try hashing the file's normalized number, and matching samples at both precisions.
- **Cost:** None known.
- **Test:** `TestResumeAfterFloatWidening` in `internal/tool/importer/resume_test.go` is expected to fail.
