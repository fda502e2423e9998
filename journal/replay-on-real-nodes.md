# Replay's CPU time on a real node

**Problem.** `replaybench` replays `--constraints --rules` in 15 µs per transaction, but on the full topology a verifier used 34 and a replica node 40. The aim was to halve that. **It fell by about 8%.**

## The gap

The local node followed `consortiumbench submit --rate 50000 --constraints --rules`, at 312 batches per second and 2.9 transactions per submission, on four cores of a shared Emerald Rapids VM with its data on tmpfs.
`replaybench --ledger` replayed a recording of that load. The last column is the mean of five ordinary replica nodes of the full topology at 40,000 tx/s, on other CPUs. These are single profiles, in µs per transaction.

| Part | `replaybench`, with hashing in lanes | Local replica node at d03d6a3f | Full topology, with hashing in lanes | Estimated floor |
|---|--:|--:|--:|--:|
| Executing | 4.3 | 5.6 | 8.7 | 1.5 |
| Looking rows up | 2.3 | 3.6 | 3.9 | 0.8 |
| Committing | 1.9 | 3.5 | 5.2 | 1.2 |
| Signatures | 1.6 | 2.2 | 1.8 | 0.7 |
| Decoding bodies and validating rows | 1.1 | 1.6 | 1.5 | 0.5 |
| Receiving or reading, hashing, storing and relaying batches | 0.9 | 3.4 | 3.4 | 1.2 |
| Sync points, merges and flushes | 1.7 | 1.5 | 4.2 | 1.2 |
| Go's scheduler | 0.2 | 1.7 | 1.2 | 0.3 |
| Faulting in new heap pages | 1.8 | 1.7 | 1.0 | 0 |
| Scrubs | | 0.4 | 1.0 | 0.2 |
| SQL, receipts, siblings and the rest | 0.2 | 0.6 | 5.1 | 1.5 |
| **Total** | **16** | **25.8** | **37** | **9** |

The floors count 25 SHA-256 blocks at 23 ns, 0.35 signatures of 427 field multiplications in eight lanes, and about 25 overlapped cache misses. The others are judgments.

- **A node does more than replay:** 6 µs locally, and 10 on the full topology, where the disk is real and the state older.
- **The same code runs slower when a batch comes every few milliseconds.** `--real-time` alone raises `replaybench` by about a fifth. Hand-offs are the smaller part: a replica node with `GOMAXPROCS=1` on one core used only 11% less than one with four threads on three cores.
  We attribute the rest to caches that other work empties between batches. The VMs have no hardware counters to confirm that.
- **Real clients make replay dearer.** Their range reads keep some indexes in B+ trees, for 1.6 µs of the commit. A sum's first read seeks in the sorted runs, for 1.2 µs of the execution.

## Each change

Both executables shared one core at the same time, on two cores at once, because runs on different cores differed by up to 25%.

| Change | CPU µs before | After | Kept |
|---|---|---|---|
| Sixteen SHA-256 messages at once with AVX-512, for transactions, versions, outcomes and bitmaps; live bits set a word at a time | 17.7; 17.5 | 16.7; 16.7 | Yes |
| The exact offsets of a busy log's newest 65,536 records, and dropping a hint that is not live | 16.4; 16.5 | 15.9; 16.0 | Yes |
| Profile-guided optimization | 16.2; 16.6 | 16.0; 16.1 | No: 2%, and a second build of every package |
| One field inversion per 64 signatures instead of 16, and digits without a branch | 17.6; 18.6 | 18.0; 18.8 | No |
| The same with prefetches into the L2 cache only | 18.0; 18.8 | 18.5; 18.3 | No |
| Skipping the conflict window for a loaded row that is older than the snapshot, by that check's share of a profile | 0.13 | 0.21 | No |
| The same with a linear search instead of hashing the window | 0.17 | 0.23 | No |
| **All kept changes, with [the packed rows of a sum](rules-across-rows.md#packed-rows)** | **17.3; 16.7** | **15.7; 16.2** | |

Two real parties, one with each build, followed the same 45,000 tx/s, and then swapped builds. A starved generator made a quarter of the transactions abort, so only the ratios count.

| CPU µs | Before | After |
|---|---|---|
| Replica node | 20.2; 18.5 | 19.0; 17.2 |
| Verifier | 19.1; 19.0 | 17.9; 16.3 |

**Hashing.** An interior node takes 75 instead of 182 ns, and a tree over 250 transactions, of which a batch's receipts need two, 22 instead of 47 µs. Interleaving two messages with SHA-NI was not built: by its instructions' latencies it
gains about half as much. The assembly is in `proof/merkle`, so that no caller needs a hook; the build tag `purego` omits it.

**Wrong guesses.** Rows are not executed twice: speculation took 0 µs locally and 0.3 on the full topology. Replay allocates about one object per transaction, and marking and sweeping took 0.13 µs, so arenas have nothing left to gain.
A replay that is compiled per table would remove parsing, which is about 0.6 µs, while no other function of the executor has more than 0.1 of its own.

## Stalls and starved machines

At 50,000 tx/s in real time, 19 and 28 of 5,400 batches had a slow stage, and the longest delay was 12 ms. Those that repeated at the same height doubled a hint table, for 4 ms, or came just after a sync point. A collection marked for 6 to 26 ms
on a node without clients, every 10 to 20 s. So these do not explain a p99 of 140 ms, and we left them alone.

| Beside a busy loop on each core | Control | Variant |
|---|---|---|
| Paced background work pauses ten times as long: p50 and p99 of a batch's delay, ms | 1.2, 13.7 | 1.2, 20.0 |
| A pipeline of 32 batches, 12 of them executed: thousand tx/s when far behind | 97; 106 | 96; 112 |

Neither was kept. Only the scrubs, for which nothing ever waits, now run at a tenth of their rate while replay lags by 50 ms. That returns up to 1 µs per transaction, and was not measured by itself.

**Speculation grew with steal time.** It took nothing on most profiled nodes of the full topology, but 1.2% and 3.2% on two replica nodes, the latter with the most steal time. A lookup that lost its core counted as a wait for the disk
if any slow read ended meanwhile. Now it counts at most as long as those reads took. With `--read-latency 30us --cold-rows`, two busy loops on each core, and both executables at once:

| Four runs | Before | After |
|---|---|---|
| Thousand tx/s | 51.0; 44.8; 44.8; 45.0 | 52.4; 46.1; 46.0; 49.4 |
| Speculation's share of the CPU time, % | 9.6; 9.9; 8.5; 7.5 | 6.7; 8.2; 4.5; 9.1 |

A replica node with four threads on two cores replayed 27,000 tx/s. Its delay was 5 ms at the 90th percentile without clients, 13 with 200 connections of table scans, and 35 with 200 of point reads. It kept up each time.

## What would gain more

1. **Fewer submissions.** A signature, and the decoding and hashing of its submission, cost about 8 µs, at 18,000 per second on every node. Half as many would save 1.4 µs per transaction, and add about 3 ms of queueing.
2. **Merges and the page cache**, which take 4.7 µs on the full topology with the ledger's writes.
3. **A sum's first read.** A new parent row has no children, so its insertion could fill the cache. We did not build that: an orphan row from any defect would then split the digests.
