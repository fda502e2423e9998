# `SKIP LOCKED` omitted free rows once a node held 4,096 leases

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of transactions.
- **Symptom:** A query for 5,000 free rows returned 4,096.
- **Cause:** The limit and a locked row both gave an empty grant.
- **Fix:** The reply distinguishes them, and the limit is an error.
- **Cost:** Such a statement fails.
- **Test:** `TestTryAcquirePastTheLimitDiffersFromLockedRows` in `internal/network/lease/queues_test.go`.
