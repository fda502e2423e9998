# Bulk loads

A load of the trade schema with constraints reached about 150,000 rows per second, so 2 billion rows would take four hours. The target is 500,000 on 8 cores per node, with a limited disk and an S3 store.

A row has about 250 bytes and 3.75 index entries, and 44% have a random primary key. Unless stated, figures are from profiles of 10 s on a 32-core Xeon VM at a load average of 20 to 80, where one binary varies by 20%.
*The cluster* is 8-core VMs with up to 25% of steal time, and SeaweedFS 2 ms away.

## Roofline

The execute stage is serial and takes 1.3 to 1.8 µs per row, which allows 550,000 to 750,000 rows per second. It is flat: no function has a tenth of it, and most of it is CPU cache misses. On the cluster it takes 2.8 µs.
A verifier also decodes, commits, hashes every byte four times, compresses it twice and sorts every entry twice. We estimate that at 10 µs per row, or 800,000 rows per second on 8 cores.

## What bounded the rate, in the order in which it appeared

| Bound | How it showed | Change | Its own gain |
|---|---|---|---|
| The origin's pacing counted the load itself as traffic to protect | A quarter of the cores idle | Only small transactions cause pauses | 135,000 to 200,000 rows per second, with all nodes on 8 cores |
| The origin opened a scan and filled a B-tree for each unique key after the first | 2 of its 8 µs per row | A set of the inserted keys' hashes | About 1.3 µs |
| The key index sorted by comparisons, on the countersigner's goroutine | 0.45 µs | The radix sort of `sortedrun`, which also removed a sorter | 0.3 µs |
| Leaves of objects were hashed one by one | 1 µs | Sixteen at a time | A merge takes 183 ns per random entry instead of 227 |
| Zstandard | 28% of a verifier on the cluster | [Below](#compression) | 12.7 s of a profile became 3.6, at 170,000 and 190,000 rows per second |
| A window of 4 MiB per party is 18,000 rows | Commits waited 125 ms for admission | A party that is alone may have what drains in 250 ms | Not measured by itself |
| Nearly every batch waits for one read of the archive, so replay counted as always busy | By reading the regulator: a throttle then shrinks at each sample | Overlapping reads count as delay only | Not measured by itself |
| One slow read extended the pipeline by one batch | Execution waited for 28% of the time | Read ahead fully while any batch waits | None on the cluster: the reads took up to 430 ms, which exceeded the backlog |
| Ten filters per random key, and their false positives | 11% of a verifier, and those reads | [Below](#the-covering-filter) | The lookups left the profile |
| Maps of the uncommitted unique keys | 16% of the execute stage on the cluster | A flat set, and then a summary bit per slot | The set alone took 12%, because it missed the cache as often. The bit was not measured |

After these the cluster loaded about 200,000 rows per second, so **the target is missed**. A trace of its verifier shows no wait for the store, and the pipeline's workers running for 6.6 s to get 3.9 s of CPU time.
With that steal time the execute stage, at 2.6 µs of CPU time per row, is busy about 87% of the time, while the process uses 3.2 cores. We have no run with 8 undisturbed cores per node.

## Prestaged inserts

We had expected that checking a bulk insert's keys before the serial stage needs a second implementation of the checks and their metering. It does not: preparation runs the executor's own code,
and the serial stage [confirms its reads](../docs/internals/replay.md#prestaged-inserts). The key checks had been 43% of that stage on the cluster, and the other checks 19%.

| Alternating runs on six busy cores | Thousand rows per second before | After | Serial stage, µs per row before | After | CPU µs before | After |
|---|---|---|---|---|---|---|
| `replaybench --constraints --rows 4000000 --transactions 0` | 646; 540 | 898; 816 | 1.46; 1.77 | 0.74; 0.83 | 6.0; 5.5 | 5.5; 6.0 |
| The same with `--key-index --cache-mib 4096`, and the changes for [lagging nodes](lagging-nodes.md) | 403; 365; 413 | 506; 479; 520 | 2.35; 2.62; 2.31 | 1.19; 1.30; 1.25 | 9.4; 9.4; 8.5 | 8.4; 8.9; 8.7 |
| `bench --load-only` with those changes, `--max-local-mib 600`, and all processes on those cores | 139 | 169 | | | Verifier 13.5 | 12.4 |

All digests were equal. In the last run the serial stage was 4% of a verifier's CPU time, and compression 31%. **The cluster's load was not repeated.** Its verifier needed 18.6 µs per row in all, so its 8 cores
would still stay below 430,000 rows per second.

A transaction whose parents are in a batch that is not yet committed is staged twice. `bench --production` has subqueries and confidential columns, so most of its load is not prestaged.

## Compression

Zstandard took 4 of a verifier's 15 µs per row. These are one core's figures for the frames of a load, in ns per byte and as a share of the input's size.

| Encoder | Versions, 8 KiB | | Ledger, 256 KiB | |
|---|--:|--:|--:|--:|
| Zstandard, default level | 11.3 | 0.57 | 12.5 | 0.44 |
| Zstandard, fastest level | 6.9 | 0.59 | 6.9 | 0.45 |
| The same without entropy coding of literals | 3.4 | 0.75 | 5.7 | 0.52 |
| Huffman coding alone | 4.2 | 0.80 | 2.5 | 0.76 |
| S2 | 1.0 | 0.77 | 2.2 | 0.62 |
| S2, then Huffman coding | 4.7 | 0.61 | 3.9 | 0.53 |
| **Snappy's matches as Zstandard sequences**, in a second run in which the fastest level took 10.3 and 10.1 | 2.3 | 0.76 | 4.4 | 0.63 |

S2 would have been a second format, and `zstd -d` would no longer restore a sealed file. `fastzstd` keeps the format for 250 lines. Its frames of versions also decode five times as fast.
They are a third larger forever, so a node writes them only while it compresses more than 64 MiB/s, or while its replay is behind.
The rate alone was a wrong guess: a slow verifier stayed below it because of the slow encoder.

## The covering filter

`BenchmarkExcludesKey` rules a key out of ten runs with 100 million keys. Each run costs a binary search, a page record and a filter block in a file mapping with small pages.

| Variant | ns per key, in two rounds in which the variants ran at once |
|---|--:|
| One run after another | 3,019; 2,773 |
| All searches in lockstep and without branches | 2,360; 2,780 |
| The same, with the filters copied to huge pages | 2,201 in the second round |

We expected far more from the lockstep, and the cluster showed no gain either. Huge pages would have pinned 2.5 GB. Neither removes the false positives, which are 0.1% of the keys and so reach most batches of a load.

A node without an archive has none of these costs, because one filter has all keys. That filter's budget, a quarter of the cache, was nearly unused once the keys moved to base runs. The covering filter uses it again.
It is not stored: rewriting a gigabyte in a sync point would stall replay for longer than a rebuild in the background costs.

## At 2 billion rows

| Structure | Was | Is |
|---|---|---|
| Filters of a unique key that ascends at many points | All were loaded, about 5 GB, although new keys fall into few ranges | Only the packs in use pass to a merged run |
| Filters during a switch | Those of the inputs and of the result | The same, but only for random keys: 0.9 GB more at the merge of base 285, which is the largest below 3.9 billion rows |
| That merge | 4 billion entries, and a restart began it again | It saves a checkpoint after every 512 MiB |
| Memory | The heap could grow to three quarters of the memory, beside the mapped filters | The default limit subtracts them |
| Replaced runs | Twice the current ones after a load, and more each day, for the trust period | As much as the current ones |
| A catch-up over 666 small bases | 14.5 s, because the builder fell behind replay and each waiting base slowed lookups and manifests | 5.8 and 6.4 s: one switch takes up to 32 runs, and merges start without polling |

The fault suite still cannot use a `base_mib` of 1. Its default runs passed four times, but in one with 40 faults a verifier that rebuilt its state passed only 1,009 of 1,537 boundaries in 60 s.
The rate was a constant 17 per second, on a disk that all nodes shared, so we suspect the fsyncs of each sync point and run.

We did not parallelize a merge. The schedule lets later merges run beside the largest, and we estimate all of them together at 1.2 µs per row.

## The steady state

At 15,000 tx/s a verifier took 58 µs per transaction on 8 million cold rows, and 37 on 100,000 rows without a limit: 1.6 times, against a target of 1.25. Of the difference, compression has 10.6 µs, base runs 2.7,
witnesses 2.4, lookups in base runs 2.2, the measurement of the directory 1.3 and uploads 1.2. The run began while the load's batches were still being sealed, and had no covering filter.

The fast encoder would save 7 µs, which is a third of a core at 50,000 tx/s, and add about 20 TB a month. So the target stays missed. The control compresses nothing.

## The cost to another party

An independent model-run test let one party insert 1,500 rows per statement on 16 connections to two nodes, while the other updated one row. All nine nodes shared six cores of a busy VM.
Each cell has two alternating runs of 5 s, before and after all changes on this page.

| The other party's pause between commits | Its median, ms: before | After | Its slowest: before | After | Loaded rows per second: before | After |
|---|--:|--:|--:|--:|--:|--:|
| 200 ms | 18; 23 | 47; 66 | 68; 86 | 176; 196 | 182,000; 251,000 | 350,000; 307,000 |
| 10 ms | 19; 17 | 39; 35 | 110; 63 | 126; 126 | 214,000; 217,000 | 332,000; 346,000 |

So the load is about half again as fast, and another party's commits beside it take two to three times as long.

Two rules caused that: the load counted as alone after 100 ms, and its own replay time never lengthened its pauses. `BenchmarkLoneLoad` has five commits per second at the other party, whose median is 2.5 without the load.
These are three alternating runs on six cores of a busy VM.

| Pacing | Its median, ms | Its slowest | Loaded rows per second, thousands |
|---|--:|--:|--:|
| As above | 34; 32; 30 | 96; 179; 129 | 278; 284; 275 |
| Alone only after 1 s without a small transaction of a user | 14; 16; 16 | 54; 45; 61 | 285; 264; 273 |
| **Until then, all replay time lengthens the pauses** | 6; 5; 7 | 25; 20; 22 | 228; 227; 181 |

The nodes' own transactions no longer count, so they cannot slow a load that is really alone.

## Not done

- `hashindex` keeps its own sorter. Its files are those of released data directories, so `sortedrun` would add a migration.
- Sealed segments still pass through the local disk. Uploading them directly would save a sixth of a verifier's writes, but put the store's latency into the sealing loop.
- Uploads compute MD5, about 0.7 µs per row. Not every store checks the cheaper checksums.
