# `NOWAIT` and `SKIP LOCKED` ignore a transaction's rows beyond 4,096

- **Status:** open
- **Severity:** wrong answer
- **Found by:** a model's review of the fix for [ignored locks](claims-ignore-writes-and-large-selections.md).
- **Symptom:** After `FOR UPDATE` of 5,000 rows, another transaction's `NOWAIT` returns the last. Uncommitted inserts, and `FOR SHARE` in a `READ ONLY` transaction, take no lock either. Validation at commit is unaffected. While the transactions of one node together lock more than 16,384 rows, in any tables, its report to the leader is full, and other nodes also ignore its further locks.
- **Cause:** Locks are hashes of single keys, and a node reports at most 16,384 to the log leader.
- **Fix:** Locks now cover 4,096 rows instead of 64. With a higher limit, one transaction would fill the report and hide the others' locks. A complete fix needs range locks in the lease protocol.
- **Cost:** None.
- **Test:** `TestClaimRefusesRowsOfWritesSharedLocksAndLargeSelections` in `test/replica/remote_locks_test.go` ends with the expected failure.
