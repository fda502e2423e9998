# `FindReceipt` reported an acknowledged key as not committed

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the core under faults.
- **Symptom:** On a cut-off node it returned no receipt and no error. `RunTransaction` likewise returned decisions made on stale rows.
- **Cause:** The Go client ignored the stale label of these replies.
- **Fix:** A stale reply without a receipt, and a stale query in a transaction, are retried on a current node.
- **Cost:** If all nodes are stale, these calls fail after `RetryTimeout`.
- **Test:** `TestStaleNodeDecidesNoOutcome` in `client/commit_test.go`. Both original reproductions pass.
