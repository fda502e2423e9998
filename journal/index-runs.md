# Sorted runs in place of Pebble

With constraints, index inserts, sync points, compaction and seeks took 8 to 11 µs of a replica node's 48 per transaction, and compaction grew with the state.
The indexes of a 2-billion-row state must also be readable from an object store. [Indexes](../docs/internals/indexes.md) describes the result.

Unless stated, figures are from 4 pinned cores of a 32-core Zen 4 VM at a load average of 30 to 110, where one binary varies by 20%. The replay is that of one recorded
`replaybench --constraints` ledger with 300 transactions per batch and 5 per signature: 1.5 million transactions unmeasured, then 6.5 million, with `--cache-mib 4096`. All variants reach the same digest.

## Options for the stored index

`BenchmarkSyncPoints -benchtime 150x` commits 75 million entries, a quarter of them random, with a block cache of 96 MiB. Four variants ran at once.

| Variant | CPU ns per entry | Bytes per entry | Written per stored byte | Present key, µs | Short scan, µs | Mean runs |
|---|--:|--:|--:|--:|--:|--:|
| Pebble as in 2eb96b3 | 1,716 | 27.1 | 5.3 | 16.4 | 22.8 | |
| Pebble tuned: 16 KiB blocks, no Bloom blocks, base level of 512 MiB, multiplier 5, level 0 compacted after 12 commits | 1,300 | 26.6 | 4.7 | 19.3 | 19.3 | |
| Runs, 3 merged at a time | 464 | 14.8 | 5.1 | 6.9 | 7.8 | 3.7 |
| 4 | 387 | 14.8 | 4.1 | 9.3 | 9.6 | 4.5 |
| **6** | **266** | 14.8 | 3.4 | 7.6 | 9.3 | 5.5 |
| 8 | 276 | 14.8 | 3.3 | 5.7 | 7.3 | 6.8 |

The read columns depend on the number of runs after the last commit, not on the mean, so they do not rank the widths. Pebble stores a sequence number and a length-prefixed value per key,
and passes each through several iterators. Tuning cannot remove that.

## Roofline

A transaction adds about 5 entries, shows that 2.6 keys are absent and finds 1.3 parents. Appending takes 10 ns per entry, sorting 40, and each of 3.4 encodings 20. About 9 cache lines overlap at 30 ns each,
and 200 written bytes take 0.56 ns each. That is **about 1 µs**. Release 2eb96b3 took 8.4, and this design takes 3.2 to 3.7.

## Each change's own gain

Each variant is 2eb96b3 with only these changes. The totals are from alternating runs, and the parts, in µs per transaction, from the profile of the last one. Compare the parts: they vary less.

| Variant | CPU µs per transaction | Inserts | Sync points | Merges | Lookups | Written bytes | Index bytes per version |
|---|---|--:|--:|--:|--:|--:|--:|
| 2eb96b3 | 26.7, 21.5, 22.6, 21.1, 22.4 | 2.45 | 1.28 | 2.99 | 1.70 | 693-747 | 55 |
| Pebble tuned as above | 22.5, 18.7, 18.9 | 2.29 | 1.03 | 1.15 | 1.56 | 556 | 54 |
| Runs, 4 merged at a time (77c89eaf) | 19.6, 22.2, 19.2, 19.1 | 2.59 | 0.67 | 0.85 | 1.23 | 554-569 | 35-42 |
| And the unsorted overlay (80b0a78b) | 16.9, 17.9, 15.4, 15.3 | 0.58 | 0.86 | 0.70 | 1.01 | 547-551 | 34 |
| And spans, 6 at a time, merges for reads (5764de01) | 18.0, 15.7, 17.8 | 0.66 | 0.93 | 0.94 | 1.19 | 562 | 35 |

Two results were not what we expected.

- **Tuned Pebble is almost as cheap as runs at this size.** It mostly postpones compaction, as the larger benchmark above shows, where it costs five times as much. We did not commit it: it is the four settings in that table.
- Merging 6 runs instead of 4 gains nothing at 8 million transactions, where the rule that bounds the oldest run's garbage starts most merges. We kept it for the larger benchmark's result.

The conversion of 8 million rows with constraints took 7.7 s, and 796 MiB became 413.

## The overlay

Inserts into the B+ trees were the largest part of the serial commit stage, although only a few indexes get a range read between two sync points. `BenchmarkChanges`, ns per key:
appending 29, appending and sorting 133 to 165, appending and building a tree 289, and inserting one at a time 397.

We also considered small sorted runs in memory, which would share all code with the stored ones. We did not build them: a scan would seek in 5 to 8 of them instead of one tree, and their merges would need another background task.

The hash tables had relied on the tree for colliding hashes. About one lookup in 10,000 collides, so every index would have got its tree at once. They now keep one slot per key, and 64 bits for unique keys.

The price is the first scan of an index, which sorts its log. After a bulk load of 500,000 rows, the first statements waited 130 ms.

## Removed entries

| Option | Why not |
|---|---|
| Cache empty ranges, and split them at each insert | Every insert needs a check, and a handshake with the scans that are recording. It does not help a snapshot older than the range |
| Markers for whole ranges in the runs | They miss the overlay, where a queue has 100,000 removed entries before each sync point |
| Merge sooner | That rewrites the queue's whole backlog each time |
| **Spans with a version count, and the largest version in each node** | A span is never invalidated, and serves older and newer scans alike |

Only the last was built. A queue of 500,000 jobs with 64 workers, `SELECT ... FOR UPDATE SKIP LOCKED` and then `DELETE`, with a log node, a replica node and a verifier on four cores, one run each:

| tx/s in second | 1 | 5 | 15 | 25 |
|---|--:|--:|--:|--:|
| 2eb96b3 | 3,932 | 1,267 | 584 | 500 |
| a2416dc1 | 6,048 | 8,918 | 7,742 | 8,000 |
| a2416dc1, with `UPDATE` of the status | 7,196 | 7,058 | 7,458 | 6,157 |

`BenchmarkQueueHead` reads the head after a million deletions: 142 ms became 5 µs, 30 batches earlier 172 ms became 5 µs, and 500 batches earlier 107 ms became 26 µs.

Two faults appeared on the way. A removal marker in a live run can be older than the dead space's entry, if the key came and went between two sync points, so the dead space must win.
And a speculative scan could record a span in an index that a job had yet to backfill with old versions.

## Scans in replay

A scan waited for the previous batch's commit. With the lists of uncommitted entries (de49567b), `BenchmarkPipelinedScans` took 519, 389, 392 and 398 µs per batch, alternating with 646, 600, 561 and 572 without.
On cores that were all busy there was no gain, because the two stages cannot overlap there anyway.

## The tail

One replica node on 4 cores of an otherwise idle machine, at 70,000 tx/s with constraints, of which 5,833 were its own, for 58 s. The runs alternate, and the second build is 2eb96b3 with only these changes.

| Build | Cores used | p99 of each 2 s: median | 90th percentile | Largest, ms |
|---|---|---|---|---|
| 2eb96b3 | 3.73, 3.58, 3.40 | 3,883, 75, 44 | 6,357, 320, 96 | 7,340, 510, 391 |
| With runs | 3.19, 3.01, 3.03 | 42, 34, 36 | 63, 53, 86 | 112, 85, 98 |

The first two runs of 2eb96b3 had seven times the steal time of the others, so the third pair is the fair one.

**The target that nothing periodic shows in a second's p99 is missed.** Two to four windows per run still reach 60 to 112 ms. We suspect the collections, which come every 9 s and mark for 50 to 75 ms instead of 65 to 90,
but did not match their times with the windows. They scan about 70 MB. A heap profile puts that in pooled batch buffers and SQL sessions, and almost none of it in the indexes.

The block cache and the filters are on the Go heap, but have no pointers, so they cost no marking and stay under the memory limit. Memory-mapped runs would bypass the file system interface that the fault tests and the simulation use,
and a page fault would block a scheduler thread.

## Not built

| Step | What it needs |
|---|---|
| Keep runs that do not overlap | Lists of disjoint runs. Only idempotency keys ascend as a whole in this workload; other indexes grow at 120 to 10,000 points, so all their runs overlap |
| Leaf filters for unique secondary indexes | The number of key columns when a run is written. Beyond the memory for whole-space filters, a unique check now seeks in every run |
| A manifest that grows with the changes | It is rewritten whole. With 4,000 tables, a sync point that changes one takes 22 ms of CPU time instead of 5, and pruning commits once per table |
| Conversion in the background | Pebble as the oldest source of each space. Today a node converts before it serves |
| One sorter | The join already uses `sortedrun`. `keyindex` can use its `Buffer`, `Sorter` and `MergeFiles` for sorting, but its stored runs are hashed bytes of the format. Their older entries now move to [base runs](base-runs.md) |
| Remove `replay/index_gaps.go` | Spans for replay's scans: clear an index's spans at each backfill, and keep enough of them that one party cannot evict them |
