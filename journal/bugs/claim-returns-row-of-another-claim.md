# `NOWAIT` and `SKIP LOCKED` returned a row that another transaction had claimed

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the row lock fixes.
- **Symptom:** A transaction claimed a row. Another updated it or selected it `FOR UPDATE`, and then also got it from `SKIP LOCKED` and `NOWAIT`. Only unreleased code had the bug.
- **Cause:** The [fix for a transaction's own locks](claim-refuses-own-lock.md) treated every explicit lock as ownership, although only a claim checks the locks of all other transactions.
- **Fix:** Only an earlier claim replaces the lease request. On one node, an explicit lock overrides only the locks that follow it in the row's queue.
- **Cost:** A round trip for the first claim of a row that the transaction has locked otherwise, and a [false refusal across nodes](claim-refuses-own-lock-across-nodes.md).
- **Test:** `TestLaterLockDoesNotSatisfyAClaim` in `internal/party/contention/claim_test.go`. The original reproduction passes.
