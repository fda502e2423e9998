# `NOWAIT` and `SKIP LOCKED` ignore a transaction's rows beyond 4,096

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** a model's review of the fix for [ignored locks](claims-ignore-writes-and-large-selections.md).
- **Symptom:** After `FOR UPDATE` of 5,000 rows, another transaction's `NOWAIT` returns the last. It omits an uncommitted insert, where MySQL gives error 3572. Validation at commit is unaffected. While the transactions of one node together lock more than 16,384 rows, in any tables, its report to the leader is full, and other nodes ignore the excess.
- **Cause:** Locks are hashes of single keys, and a node reports at most 16,384 to the log leader.
- **Fix:** Beyond 4,096 rows, a transaction locks the whole table on its node. [Leases are now the only locks across nodes](../row-locks.md). An uncommitted insert is still not locked, as documented. Earlier: Locks now cover 4,096 rows instead of 64, and [large selections no longer hide small ones](bulk-locks-hide-other-locks.md). Two attempts were discarded. With both limits at 1,048,576, locking 200,000 rows raised the slowest unrelated `NOWAIT` from 19 to 82 ms in one run, and the locks' memory is outside every budget. Locking inserted keys refused only lookups by primary key, not ranges, and after 5,000 inserts most of a later update of 1,000 rows was no longer locked. A complete fix needs range locks in the lease protocol.
- **Cost:** `NOWAIT` and `SKIP LOCKED` then also refuse the other rows of that table.
- **Test:** `TestClaimRefusesRowsOfWritesSharedLocksAndLargeSelections` in `test/replica`, and `TestLocksEscalateToTheTableBeyondMaxRowLocks` in `internal/party/contention`.
