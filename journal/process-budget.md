# The CPU time of a whole node

**Problem.** At 50,000 tx/s on the full topology, a node that only replays uses 33 to 46 µs per transaction, and the busiest party's nodes 65, against a target of 25. Two rounds on
[replay](replay-on-real-nodes.md) and the [origin](origin-cost.md) had left flat profiles, so this one looked for a whole kind of work to remove. **It found none above 5%. The changes save about 2%, and shorten a collection by about a fifth.**

## The budget

`perf record -e cpu-clock -g` on real nodes that follow `consortiumbench submit --constraints --rules`, with 9,000 submissions a second. Single runs of 12 s, about 25 s after the start, on a shared Emerald Rapids VM.
Each sample counts once, kernel included. The last column also has 3,000 tx/s of `bench --production` from its own clients.

| µs per transaction of the network | Verifier, 40,000 tx/s | Replica node, 40,000 | With clients, 38,000 |
|---|--:|--:|--:|
| Executing, which is serial | 6.8 | 6.7 | 6.2 |
| Looking rows up ahead of that | 4.6 | 4.8 | 4.5 |
| Committing: version logs, indexes and hashes | 3.8 | 4.1 | 4.1 |
| Faulting in a growing heap | 4.1 | 3.9 | 3.1 |
| Receiving batches: TLS, decompression, hashes, checkpoints and the ledger | 1.9 | 3.8 | 3.8 |
| Sync points, merges and flushes | 2.7 | 2.7 | 3.1 |
| Go's scheduler and monitor thread | 1.7 | 2.4 | 3.7 |
| Decoding bodies and validating rows | 2.1 | 2.2 | 1.7 |
| Submissions' signatures | 1.6 | 1.9 | 1.8 |
| Key index | 2.7 | | |
| SQL commands | | | 9.3 |
| SQL sockets, TLS and dispatch | | | 5.3 |
| Relaying, scrubs, the hash index, the collector and the rest | 1.8 | 2.0 | 3.1 |
| **Total** | **33.8** | **34.5** | **49.7** |
| Of which in the kernel | 7.7 | 8.1 | 13.0 |

These runs have no base runs, and payloads only in the last column. The full topology's profiles add about 1.5% for payloads, and 4% for writes to the page cache.
With clients, no line of Go code has 0.4% of the samples, except the prefetch instruction with 2.1%. `replaybench` replays a recording of that load in 14.3 µs on one core, 16.4 on four, and 20.6 in real time on four.

**A batch costs about 650 µs in the replay pipeline, and a transaction 13.5.** That fits two loads, with 100 and 37 transactions per batch. The batch's signatures are a third of its cost. The rest is code and data that have left the caches.

## Bounds

Each row removes a cost outright, or forces it away, to show what a design could gain at most. Cells are single runs or medians of four, on a machine whose cores differ by 10% and more.

| Idea | Experiment | Control | Variant | Decision |
|---|---|---|---|---|
| Replay stays on one core | Its workers are locked to one CPU. `replaybench --real-time`, µs | 22.9; 20.4 | 21.9; 19.8 | No. The stages take 15% less, and locked threads need more wake-ups |
| That core never sleeps | One CPU beside an idle-priority busy loop, µs | 20.4 | 14.9 | No. It takes a whole core at any rate, and without the pinning it gained nothing |
| Coarser work at a verifier | Groups every 100 ms instead of 10. Its pipeline's time, relative to a replica node's | 0.98 | 0.94 | No. A lagging verifier has large groups anyway, and the bursts would delay the siblings' streams |
| Profile-guided optimization, from profiles of whole replica nodes | Replay on one core, and in real time, µs; `oltp_read_write`, tx/s | 15.1; 22.5; 1,044 | 14.3; 22.3; 986 | No, for the third time. Each package would be built twice |
| A smaller heap | `GOGC=100`. The busiest party's replica nodes, µs; peak MiB | 57.2, 48.4, 48.3; 2,300 | 48.4, 46.8, 45.6; 1,640 | No. It saves only the first use of those pages, and collects nearly twice as often |
| Faster handoffs between threads | A timer slack of 1 ns, for the sleep before Go steals a goroutine. Serial commits per second | 573 | 549 | No |
| A quiet monitor thread | Also 1 ms of slack for that thread. Commits per second; the log's µs per commit | 573; 2,390 | 602; 1,865 | No. Threads that it starts would inherit the slack |
| No handoffs at all | `GOMAXPROCS=1`. Serial commits per second; `oltp_read_write`, tx/s | 573; 1,297 | 590; 978 | Bounds every such change |
| A cheaper sync at the log | `O_DIRECT` or `O_DSYNC` on a zero-filled file, median µs outside the product | 214 | 208 to 215 | No |
| No sync at all | All data on tmpfs. Serial commits per second; `oltp_read_write`, tx/s | 573; 1,297 | 785; 1,413 | Bounds what the disk costs |

These were estimated from the profiles and not built:

| Idea | Gain | Why not |
|---|---|---|
| A party checks each signature once | At most 4% of a replica node | A node would trust its sibling for an outcome, which none does today |
| Dropping the ledger from the page cache | 2% on a fresh VM | Nothing once the cache is full, and a lagging node would read the disk |
| `COMMIT` as a hint on the last statement | 0.5 of 3.2 round trips: 5% in a closed loop, 2.5% at the busiest party | A transaction's callback does not know its last statement, and fences would need rules for a delayed one. It was [built later](transaction-hints.md#commit-as-a-third-hint) |
| Prefetching a connection's TLS state | 1.5% of a saturated origin | It needs the private fields of `crypto/tls`. It was [built later](origin-cost.md#a-second-round) |
| Log nodes sign during their sync | 80 of a lone commit's 1,700 µs | It takes another handoff |

## Collections

One machine ran the busiest party at 50,000 tx/s: three replica nodes and a verifier on four EPYC cores each, 12,500 tx/s of `bench --production` over 2,500 connections, and emulated parties.
The p99 of two seconds was usually 33 ms. Most peaks, of 60 to 80 ms, came when the three nodes collected. They allocate alike, so they mostly do that within a second of each other.

A collection scanned 63 MB. We expected the caches, but a heap dump showed mostly pooled buffers at the size of the initial bulk load. A pool never drops a buffer that is in constant use.
Of the pointers, a quarter belonged to each connection's copies of the same prepared statements.

| Change | Its own effect |
|---|---|
| A reused buffer is dropped once in 256 uses. This replaces a counter of oversized uses that only the state had | The state's buffers alone: 46 instead of 63 MB at a replica node, and 30 instead of 38 at a verifier. Those of replay and SQL held another 11 MB in the dump |
| Connections share a prepared statement and its parameter types | In the dump, 150,000 of 600,000 pointers. Their two cache misses were 0.8% of a saturated origin |
| A checkpoint's signatures share one inversion | 27 instead of 34 µs for three, with warm caches |

| All three changes, in alternating runs of 26 s | Before | After |
|---|---|---|
| Median duration of marking, ms | 41; 32; 31 | 30; 27; 24 |
| Highest p99 of two seconds, ms | 81; 81; 36 | 41; 57; 47 |
| Replica node, µs per transaction | 46.7; 46.7; 44.7 | 46.3; 45.4; 44.1 |
| Verifier | 26.3; 26.4; 25.2 | 25.9; 25.4; 24.7 |

The CPU times differ by less than their range. Collections still show in the p99 of a second. The largest remaining source of pointers is the ledger's cache of decoded batches.

## What stands in the way

The target of 25 µs needs half of the budget gone. A transaction's own work is about 14 µs with warm caches, and the format fixes most of it. The rest depends on the number of batches, submissions and round trips.
Fewer of the first two [cost latency](full-size-runs.md#six-factors-in-one-run), and the third is the application's choice.
