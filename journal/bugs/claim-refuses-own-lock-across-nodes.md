# `NOWAIT` and `SKIP LOCKED` refuse a transaction its own row after a lock on another node

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of row locks.
- **Symptom:** A transaction writes a row or holds it with a plain `FOR UPDATE`, and a transaction on another node then locks it. The first one's `NOWAIT` gives error 3572, and its `SKIP LOCKED` omits the row. Rows that it got with either option are not affected.
- **Cause:** The nodes report locked rows without an order, so the leader cannot determine which lock was first.
- **Fix:** [Leases are now the only locks across nodes](../row-locks.md). The leader orders those. Earlier: Accepting every explicit lock of the transaction [gave a row two holders](claim-returns-row-of-another-claim.md) and was undone. A fix needs the leader to order all locks.
- **Cost:** Neither option sees a plain lock on another node.
- **Test:** `TestClaimAcceptsItsOwnLockBeforeARemoteLock` in `test/replica`.
