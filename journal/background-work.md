# Bursts of background work

At 50,000 tx/s on 4 cores per node, the median commit took 26 ms and the p99 240 ms. A profile of a few seconds was flat, so the cause had to be episodic.

## Method

`perf record -F 250 -g` sampled one replica node for a whole run on the 32-core VM. We classified each stack and put the CPU time of each class, second by
second, beside the p99 of that second and the steal time. The two runs used different instances, and the second also has cheaper SQL sockets, so only the rows
can be compared, not the latencies. The first run was saturated for most of its 200 s and ended with a full disk.

| Work | 48a5eac | 3c53dc6 |
|---|---|---|
| Page faults in goroutines that serve transactions | Half a core for 2 to 3 s before almost every collection | At most 0.14 cores in one second, usually 0.01 |
| Live heap after 150 s | 1.4 GB | 0.8 GB |
| Marking per collection | 180 to 310 ms of CPU, every 19 s | 60 to 110 ms, every 10 s |
| Sweeping per collection | 0.2 to 0.3 s | 0.07 s |
| Reads from the LSM | 0.1 to 0.3 cores, the most after a sync point | 0.04 to 0.19 |
| A sync point | 0.4 s, unpaced | The same; paced in a25bf99 |
| Compaction | 0.2 cores for 23 to 40 s of each minute | The same |
| Both scrubs | 0.05 cores | The same |

## Heap growth

We had blamed the collections, because the peaks had their period. But the time went into the seconds before each one. A growing heap first reuses the pages of the last
cycle, and then touches new ones at the whole allocation rate. On these VMs a gigabyte of new pages costs 3 to 4 s, so a huge page stalls its goroutine for several
milliseconds, and that may be replay.

A goroutine now populates the pages up to the collector's goal, in step with allocation (7162942). That moves and spreads the cost without removing it. It also
populates pages that a short run never reaches: replaying 1.4 million transactions peaked about 180 MiB higher.

| Not built | Reason |
|---|---|
| Populating the heap at start-up | Start-up time, and 165 nodes must fit one machine |
| A thread of idle priority | It could be descheduled while it holds a lock of the Go runtime |
| Row blocks outside the Go heap | Readers alias the blocks without reference counts |

## Written blocks

Every flushed block of a version log entered the row cache. That filled a gigabyte with 260,000 blocks and as many cache entries, most of which were never read again.
Each collection marked them in random order, and the heap grew to three times their size. Now only the newest blocks, up to a quarter of that budget, stay in the files' tails, in
allocations of 64 KiB, and an older block enters the cache when it is read (93b341a). The price is one read from the page cache for the first use of such a block.

## Unpaced work

| Work | Before | Change |
|---|---|---|
| Replacing a key filter whenever its table has doubled | A whole core on all nodes at once: 2 s in a run from 6 to 9 million rows, and proportional to the table | Paced, unless the table has no filter yet (48a5eac) |
| Sorting a run of the transaction hash index | One burst every 10 s | Paced (48a5eac) |
| The state scrub | Slices of 10 ms | Slices of 1 ms (48a5eac) |
| Writing the sstables of a sync point | Documented as paced, but it created its files on the unpaced file system | Paced (a25bf99) |

The last defect showed only in the time series, where each sync point put its 0.4 s into one second. The gains of these four in the p99 were not measured one by one.

Pausing longer while the run queues are long was considered and not built. All paced work together averages 7% of a node, and deferring it brings nearer the point from
which it runs at full speed.
