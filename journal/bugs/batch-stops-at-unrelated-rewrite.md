# BATCH LIMIT stopped when another column was converted

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the fixes to transactions.
- **Symptom:** It ended midway with error 1180. No release has the bug.
- **Cause:** It compared table IDs, which a rewrite changes.
- **Fix:** A new ID is accepted if the old one is gone and the key columns keep their IDs, names and values.
- **Cost:** None known.
- **Test:** `TestBatchContinuesAfterARewriteThatKeepsItsKey` in `internal/sql/engine/batch_test.go`. The original reproduction passes.
