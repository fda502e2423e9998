# Schema jobs and scans on cold tables

## Problem

A frame of the archive has 32 versions in the order of their writes. Whatever follows the primary index of a randomly keyed table therefore takes a request per row and decompresses 32 rows for each.
A schema job did that inside replay, at every node, and a check of 2 million such rows [had not ended after 10 minutes](cold-versions.md).

## Jobs

| Option | Result |
|---|---|
| Key order, with the next keys' rows prefetched in parallel | Not built. It hides the latency, but 875 million rows are still 875 million requests and 32 times the bytes at each node |
| Version order, with a cursor that follows the log to its current end | Not built. Writes would need no maintenance of new rows, but a party that writes faster than the steps keeps the job from ending |
| Version order up to the log's length at the first step; later versions are processed by their writes | Chosen |
| A buffer of decoded rows for the job | Not built. The frame cache already shares loads, verifies frames and resists scans, and replay's read path keeps its handling of outages and damage |

The cursor stays in `next_key`, behind a byte that starts no key, so a job that began in version 3 ends in key order.

Reading the code for what else a job slows found four costs, which a job of an hour would have put on every transaction:

- Each step replaced the catalog, and with it every cached plan and the prepared rows of the waiting batches. Those now depend on the catalog without the jobs' progress.
- No batch was executed before its checkpoint while any job existed.
- A backfill marked the batch's unique keys as unknown, so each insert into that table scanned its unique indexes without the filters, at a request per base run.
- A step derived the entries of all indexes and evaluated all CHECK constraints, and counted those entries as stored bytes.

One replica node and a verifier with `max_local_mib = 512` on a `file://` archive, 3.1 million evicted rows with random 16-byte keys, on 10 shared cores of a 32-core VM. Single runs:

| `CREATE INDEX` | Time | Rows per second |
|---|--:|--:|
| Alone | 8.8 s | 350,000, which is the pace of ledger time |
| Beside 10,000 tx/s, with 2,048 rows per shared step | 17.8 s | 172,000 |

In the second run a row took about 2.4 µs of CPU time at the replica node: 1.2 to fetch and verify its frame, 0.55 in replay's serial stage, 0.3 in the commit and 0.4 in the sync point. So a shared step now has 4,096 rows, which delay their batch by about 2 ms.
The VM's load average rose to 47 from other work during that run, so its latencies say nothing.

### What a slow store and a tight limit showed

The same topology on SeaweedFS, behind a proxy that delayed each read by 50 ms, with 4 million rows. One client updated a row in a loop.

| Design | Slowest commit while reads took 4 s for 8 to 12 s |
|---|--:|
| Steps that nobody requests have their full size | 4,137 and 4,027 ms |
| They have 512 rows | 123 ms, as without the delay |

I had counted on the requesting node to pause the job. But any batch runs a step after 100 ms, and those 82,000 rows per second used up the lead in two seconds.

After several jobs the verifier's disk was full, and with it the party stopped: 305 of 512 MiB were the key index. It backfills a new index from all versions, and drops that only when a base has the index.
The job's own entries cause boundaries, but none followed its last step on an idle ledger. A boundary at the end of every job would let a party cause four per second. So the last step counts the backfill as stored bytes, up to one base, which the quota bounds.
Three further jobs then kept the key index at 30 MiB, and both nodes below 290 MiB.

## Full scans

The order of a result may depend only on the query and the replicated state, so a node cannot choose version order just because its rows are cold.

| Option | Result |
|---|---|
| Key order, with large windows of entries sorted by version | Not built. It helps only while a window exceeds a 140th of the table |
| Version order and then a sort by key | Not built. It would write the whole table to a disk that is far smaller |
| Version order for every full scan whose order is free | Not chosen. Programs and tests written for MySQL expect small tables in key order |
| Version order from 262,144 rows on | Chosen. A smaller table of short rows stays local, or fits the frame cache |

[An earlier entry](scans.md) rejected ranges of the version log because the live bitmap describes only the newest height. The versions after the snapshot supply the difference: each names the version that it superseded.
A writer now publishes its version count before it clears a bit, so a scan that reads a word and then that count misses nothing. Copying the bitmap at the start would have taken 110 MB for 875 million rows, and a lock against commits.

Tombstones are live versions, and only their records say so. With at most 32 versions per row they cost at most what key order would, a frame per row.

With 50 ms per read, 4 million evicted rows with random keys, and a load average of 50 to 80, in single runs:

| Query | First version | Now | What changed |
|---|--:|--:|---|
| `SUM` over the table | 3.4 s, 877 requests | 3.1 s, 880 | |
| The same after many random reads | 32 s, 1,807 | 3.1 s, 906 | The scan's prefetched frames were probably evicted, and then read one by one. It now requests them again and halves its lead. The second figure also had fewer random reads before it |
| `SUM` as of 63% and of 19% of the rows | 3.2 s; 4.3 s | Not repeated | |
| 2,500 rows of a secondary index, as of 63% | 25 s | 8.0 s | Entries from after the height were excluded from the parallel reads |
| `ORDER BY id LIMIT 5000` | 25 s, 34,917 | 7.7 s, 3,577 | The scan split after 4,096 rows, and its workers read far beyond the limit |
| A history of 400 versions | 11.3 s | 4.1 s | The chains below several anchors are read in parallel |
| 4,000 rows of a secondary index | 5.1 s, 2,137 | 7.5 s, 3,257, with empty caches | Nothing |

Still in key order: the change feed's snapshot, whose cursor is a key, and every join that looks rows up. Each takes a request per cold row, a lookup join one at a time in each worker.
