# `NOWAIT` and `SKIP LOCKED` refused a transaction its own locked row

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of row locks.
- **Symptom:** A transaction held a row `FOR UPDATE`, and another then asked for it. The holder's `NOWAIT` gave error 3572, and its `SKIP LOCKED` omitted the row.
- **Cause:** A claim counted the waiters and the later locks of other transactions, and did not check whether its own transaction held the row.
- **Fix:** A claim ignores the later locks on its node, and a row that the transaction has claimed needs no lease request. A later lock on another node [still causes a refusal](claim-refuses-own-lock-across-nodes.md) of other rows. The lock of a plain read does not count, because two workers would then get the same row.
- **Cost:** None.
- **Test:** `TestClaimAcceptsTheTransactionsOwnLock` in `internal/party/contention/claim_test.go`. The original reproduction passes on one node.
