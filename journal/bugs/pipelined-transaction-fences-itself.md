# A pipelined transaction was aborted by its own fence

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the fixes to transactions.
- **Symptom:** After a failed statement, every `COMMIT` got error 1213. No release has the bug.
- **Cause:** The transaction adopted the height of its fence only without buffered input.
- **Fix:** It adopts the height at once, unless that batch has another fence of the key.
- **Cost:** One batch read for each such fence.
- **Test:** `TestPipelinedTransactionCommitsAfterAFailedStatement` in `internal/sql/engine/repetition_test.go`. The original reproduction passes.
