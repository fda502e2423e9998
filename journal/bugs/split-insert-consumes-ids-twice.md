# A split INSERT allocated its IDs twice

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the fixes to transactions.
- **Symptom:** A narrow column overflowed after some chunks had committed. No release has the bug.
- **Cause:** The check of the chunks discarded its IDs.
- **Fix:** Each chunk commits with the IDs of its check.
- **Cost:** None known.
- **Test:** `TestSplitInsertAllocatesEachIDOnce` in `internal/sql/batch_test.go`. The original reproduction passes.
