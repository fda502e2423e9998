# `KILL QUERY` did not end a read of pruned history

- **Status:** partly fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of storage and retention (report storage/10).
- **Symptom:** While the verifier's archive did not answer, a killed statement ran until the archive's timeout of 20 s.
- **Cause:** The stores fetch pruned history without the statement's context.
- **Fix:** `AS OF`, old open transactions, histories, change lists, the indexed `ledger` tables and the ledger functions stop waiting when the statement is canceled. The request finishes in the background. These reads still wait, and are next: the repetition of an old idempotency key, a change list's timeline and position lookups, and a statement that pruning overtakes while it runs.
- **Cost:** One goroutine per page of a `ledger` table and, on a pruned node, per row of a history. Not measured.
- **Test:** `TestStatementsOnPrunedHistoryWithoutTheVerifier` in `internal/role/replica/pruned_history_test.go` covers the first four. No test shows the remaining reads. The original reproduction passes.
