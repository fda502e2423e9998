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

## Beside MariaDB

MariaDB 10.11.19 had 256 MiB for its sort buffer, temporary tables and join buffer, with hash joins enabled, and this node its default limit, from half of which it spills. Both kept their files in memory, on the same 10 cores at a load average of 57 to 72.
The table has a 32-character label and an unindexed integer, each with 2.9 million values among 5 million rows, or at most 8,000 among 10,000. The results were equal. The large figures are single runs, and the small ones the mean of 40.

| Query | 10,000 rows, ms: VinterDB | MariaDB | 5 million rows, s (CPU): VinterDB | MariaDB |
|---|--:|--:|--:|--:|
| `ORDER BY label`, to the client | 15.1 | 11.4 | 7.2 (6.7) | 7.7 (6.1) |
| `GROUP BY label` | 7.9 | 9.1 | 11.0 (11.9) | 40.5 (40.2) |
| `DISTINCT label` | 5.9 | 5.8 | 5.4 (7.4) | 15.4 (15.4) |
| `COUNT(DISTINCT label)` | 6.6 | 4.5 | 5.4 (7.9) | 13.4 (13.3) |
| Self-join on the integer | 15.2 | 7.8 | 18.3 (37.6) | 16.2 (15.7) |

The join takes 7.5 µs of CPU time per row, where a partitioned one would read no page per probe. Only its parallel probes keep it near MariaDB. The grouping is serial after its scan, and a third of its CPU time goes to finding and adding groups.

## A full quota

Every statement that found the quota full used to fail. Clients that retried at once then refilled it before any of them could finish.

| Option | Verdict |
|---|---|
| A fixed share for each statement | Not built. A statement that needs most of the quota would fail on an idle node |
| One spilling statement at a time | Not built. A slow client would block all others |
| **Only the newest file fails, and the others wait for its space** | Chosen. In a simulation, eight statements that each need the whole quota all complete |

A wait ends after 2 s without a release, because the newest file may belong to a statement that only sends its result.
