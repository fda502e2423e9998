# Spilling

## Problem

A sort, grouping or hash table beyond 512 MiB failed with error 3170, which a table of a few million rows reaches. Whether a statement spills depends on its node's memory and on other statements.
All nodes promise the same rows in the same order, so spilling must not change the order, which rules out the usual hash partitioning.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The sorter | The state's radix sorter and run files; the operator's own, with runs of decoded values; a new one for byte records | The last. Run files are named, unencrypted, have one entry per key and limit its length. Byte records take a third of the memory of decoded rows and have no pointers, and every operator can use them |
| Groups | Hash partitions; keeping the first groups in memory and spilling the rows of the others; flushing partial groups | Partial groups, which parallel scans already produce. A second sort by each group's first row restores the order |
| Floating-point sums | Merging partial sums; one partial group per row after the first flush | The latter, which repeats the additions exactly |
| `COUNT(DISTINCT)` | Within its group's record; a record per key | The latter, because the usual query has one group |
| Joins | A partitioned join and a sort back into the left input's order; a table on disk that is probed row by row | The table. The join operator, `IN`, common tables and parallel workers need no change, and the left input never goes to disk. A probe costs a page, which is slow once the operating system cannot cache the file |
| Files | Named ones that a start deletes; one without a name per statement | The latter. The disk monitor counts reservations instead of finding it. Blocks of finished sorts are reused |
| Encryption | Only with confidential values; always | Always, so that no mistake in the taint analysis can leak |
