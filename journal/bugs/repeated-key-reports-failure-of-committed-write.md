# `RunTransactionWithKey` reported a committed write as failed

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the clients.
- **Symptom:** The repeated function saw the first call's write and returned "sold out".
- **Cause:** The key was looked up only before the first attempt.
- **Fix:** Every attempt starts with a lookup. A call under the caller's key that commits nothing resolves the key before it returns, or returns `*UnknownOutcomeError`.
- **Cost:** One fence per such call, and 10 s for a key that looks like a hash.
- **Test:** `TestFailedFunctionReportsTheCommitOfAnEarlierCall` in `client/commit_test.go`. The original reproduction passes.
