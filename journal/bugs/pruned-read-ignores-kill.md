# `KILL QUERY` did not end a read of pruned history

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of storage and retention.
- **Symptom:** While the verifier's archive did not answer, a killed statement ran until the archive's timeout of 20 s.
- **Cause:** The stores fetch pruned history without the statement's context.
- **Fix:** Every statement's snapshot carries its context, because pruning can overtake it while it runs. `AS OF`, histories, change lists, the `ledger` tables and functions, votes and the repetition of an old idempotency key stop waiting too. The request finishes in the background. A first fix left out the last two, the timeline and position lookups of change lists, and overtaken statements.
- **Cost:** One allocation per statement, and one goroutine per page of a `ledger` table and, on a pruned node, per row of a history. Not measured.
- **Test:** `TestStatementsOnPrunedHistoryWithoutTheVerifier` in `internal/role/replica/pruned_history_test.go`. It covers neither votes nor a pruned catalog.
