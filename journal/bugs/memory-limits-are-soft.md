# A node can exceed its heap limit

- **Status:** partly fixed
- **Severity:** crash
- **Found by:** the project's own memory measurements.
- **Symptom:** With `GOMEMLIMIT` at 96 MiB, 16 open transactions grew the heap to 145 MiB. With pools that fit a limit of 192 MiB, 300 transactions of one 1 MB row still grew it to 587 MiB. No node was killed, because none ran under a control group's limit.
- **Cause:** The pools and default caches ignored `GOMEMLIMIT`, and each pool had at least 256 MiB. A transaction reserved nothing for its last row, and kept a buffer of that size and the rows of up to eight failed or undone writes, so that memory grew with the connections. Finally, the pools count estimates, and the Go runtime's limit is soft.
- **Fix:** A lower `GOMEMLIMIT` reduces the budget, and the smallest pool is at most a quarter of the limit. A write reserves its own row, a large buffer is not kept, and a rollback frees its rows. Still open are the peaks of concurrent statements with large values. On 8 cores, `BenchmarkMemory` peaked at 3,323 MiB with the limit of a 4 GiB machine, before the fixes to transactions. With that of 1 GiB, they lowered the open transactions' peak from 1,476 to 869 MiB, but the aggregates reach 1,044 MiB and the combined load 1,165 MiB. By the code, a transaction also keeps up to eight rows that `INSERT IGNORE` skipped. The next step, not attempted, is to reserve large intermediate values before they are allocated.
- **Cost:** Under a heap limit below 1 GiB, or a lowered `GOMEMLIMIT`, large statements get error 1637 or 3170 sooner. Below 512 MiB, a packet of 16 MiB is refused. While the pool is full, so is a transaction's first row of over 64 KiB.
- **Test:** `TestNodeStaysWithinItsHeapLimit`, `TestManyTransactionsStayWithinTheHeapLimit` and `TestLargestTransactionsCommitOnOneGiB` in `test/limits/heap_limit_test.go`. `TestPeakOfConcurrentStatementsStaysWithinTheHeapLimit` is expected to fail.
