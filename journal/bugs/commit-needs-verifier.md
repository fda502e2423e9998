# The commit of a transaction older than the retention failed while the verifier was down

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of storage and retention.
- **Symptom:** `COMMIT` gave error 1290, which tells a client to avoid a healthy node.
- **Cause:** The refresh of an old snapshot read pruned versions, and passed on the failure although a refresh is optional. Widening the read ranges, and the check of reads before a named lock, need those versions too.
- **Fix:** Those two give error 1213 without them. After a failed refresh, the transaction stays on its snapshot and replay decides. It aborts reads from before the conflict window with the retryable error 1213. Without the pruned versions, nothing can show that those reads still hold.
- **Cost:** None known.
- **Test:** `TestTransactionOnAPrunedSnapshotIsEncodedWithoutTheVerifier` in `internal/txn/refresh_test.go`, and `TestStatementsOnPrunedHistoryWithoutTheVerifier` in `internal/role/replica/pruned_history_test.go`. The original reproduction passes.
