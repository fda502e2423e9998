# Index writes and absent-key checks

A `trade` transaction changes about two index entries and must show that each inserted key is new. With ordinary Pebble writes
and `Get`, the first estimates were 2.5 to 6 µs per entry and 9.5 µs per absent key, the largest part of replay.

All numbers are single runs on an 8-core VM with a load average between 3 and 90. The same binary varied by 30% in CPU time, so
we compared functions within profiles and trust only large differences. Unless stated, they are µs per transaction from
`replaybench --cache-mib 256` at 1 million rows.

## Overlay and ingestion (2299911)

Changes collect in one B+ tree per index, and each sync point ingests them as sorted sstables. Pebble runs without a write-ahead log
or memtable. Writing the sstables costs 0.9 µs. Because Pebble's content is constant between sync points, readers reuse
iterators and remember empty key ranges, so ascending keys need one seek per range and sync point.

Stable row IDs would let an update write nothing to the LSM. We did not build them: the overlay already absorbs updates of hot and
recent rows, which leaves an estimated 0.03 entries per transaction, and the map from ID to version would need in-place writes with a journal.

## What the profiles showed

We guessed 0.25 µs per overlay operation. It was over 1 µs, all of it memory latency: between two batches, signature checks evict
the trees from the CPU caches.

| Change | Before | After | Kept |
|---|---|---|---|
| Branch-free linear search of a node instead of binary search (69df57e) | `Put` 3.5, `Get` 2.6 | 2.0, 1.8 | Yes |
| Sentinel slots, so that a search need not first load the node header | 2.7, 2.2 | 3.8, 2.5 in a simultaneous run | No |
| One in-memory Bloom filter per index with random keys (93d666e) | LSM lookups 1.6; 5.3 at 20 million rows | 0.7; an absent key costs 0.3 µs among 50 million entries | Yes |
| Skip the previous overlay once it is ingested and the LSM rules the key out (8025ce4) | `Get` 1.9 | 0.7 | Yes |
| Parallel prefetch and commit from 64 items instead of 512 | 22 in total, 9.4 serial | 30, 15.6, at a load average above 20 | No; repeat on an idle machine |
| Wait for a batch's tasks instead of its workers (1f41f08) | 47,800 and 43,900 tx/s for a whole party on a 32-core VM | 55,400 and 51,100 | Yes |
| Rule out the keys of a bulk insert before starting workers (bbd7f1c) | Half of the lookup time was lock contention | Not measured | Yes |

## Compaction

Compaction grew from 2.4 µs at 1 million rows to 6.8 µs at 20 million. `BenchmarkSyncPoints` in `internal/storage/state/lsm`, CPU µs:

| Blocks | `L0CompactionThreshold` | Other | Million entries | Per entry | Per lookup of a present key |
|---|--:|---|--:|--:|--:|
| Columnar | 4 | Pebble's defaults | 30 | 4.5 | 13 |
| Columnar | 8 | | 30 | 3.5 | 14 |
| Columnar | 8 | 16 KiB blocks | 30 | 2.9 | 14 |
| Row | 4 | | 30 | 3.0 | 12 |
| Row | 8 | | 30 | 2.0 | 11 |
| **Row** | **16** | | 30 | **1.6** | 10 |
| Row | 16 | | 50 | 1.7 | 17 |
| Row | 16 | 16 KiB blocks | 50 | 1.6 | 21 |
| Row | 16 | Base level of 256 MiB | 50 | 1.7 | 15 |

We had expected the newer columnar format to be faster. The chosen setting (8025ce4) costs space, 44 instead of 32 index bytes per
version, and lets a range scan meet up to eight sorted runs in level 0. Every node compacts every entry but only one runs each read,
so that is the better side of the trade.

## Scale

The first scale run measured a million transactions per size and showed 20.3 µs at 1 million rows and 32.5 µs at 10 million. Level 0 is
compacted only every 3.2 million transactions, so the first window contained no compaction. Measurements now span 6.4 million;
[version-1-figures](version-1-figures.md#cost-by-row-count) has them.

At 101 million rows without a page cache, the profile gave 9.0 µs to loading rows, 7.4 to compaction, 6.6 to applying writes, 4.5 to
signatures and 3.7 to the replay rules. The starved process reached only 12,000 tx/s, so the timer halved the size of its sync points,
which raises the compaction share. At 201 million rows the machine was less loaded: 43,000 tx/s, with 8.4 µs for loading rows, 4.5 for
compaction and 5.9 for applying writes.

## Key filters at scale

At 170 million rows, 64 million of them with random keys, under a memory limit of 2 GiB, the first 200,000 transactions after a start were the
problem. The filter was rebuilt by two scans, one to count and one to fill, and until then every insert searched Pebble on disk. The same happened on
a running node whenever the table had doubled, because the old filter was dropped first, and all nodes reach that point together.

| Variant, load average 6 to 23 | tx/s after a start | CPU µs per transaction, scan included | Disk bytes read | Cold point read, µs |
|---|--:|--:|--:|--:|
| Before | 30,500 | 332 | 21,900 | 964 |
| One scan, sized from file properties; no Bloom blocks in the last level | 17,800 | 286 | 13,100 | 646 |
| Also store the filter (b593fe8), here after SIGKILL | 45,400 | 46 | 750 | 823 |

We had expected the second row to be enough. It made the start slower: the last level's Bloom blocks are 150 to 270 KB each, but those of one
table did fit the cache at this size. They would not at 2 billion rows, where the scan alone takes minutes, so the filter is now stored.

The file holds the filter's words and a journal with the hashes that each sync point added. It is synced before the ingestion and names each
height that it covers. A filter that lacks a key would let replay accept a duplicate, so a file is used only at a height that it names. That also
covers a release without this file having run in between. The scrub checks that no filter hides a current row. The words are rewritten when the
journal reaches an eighth of their size, which costs at most 72 written bytes per key. Keeping the filter in Pebble would have made it atomic for
free, but compaction would rewrite it at every level.

Compaction is what grows most with the row count: 6.3 of 34.7 µs at 200 million rows on a loaded machine. Other level shapes did not help enough to
keep. `BenchmarkSyncPoints` with 100 million entries:

| Base level, MiB | `L0CompactionThreshold` | Level multiplier | Rewrites per ingested byte | CPU µs per entry | Per lookup of a present key |
|--:|--:|--:|--:|--:|--:|
| **64** | **16** | **10** | 4.6 | 2.55 | 25 |
| 256 | 16 | 10 | 5.0 | 2.72 | 21 |
| 256 | 24 | 10 | 4.2 | 2.39 | 22 |
| 128 | 16 | 5 | 4.1 | 2.33 | 34 |

Next to try: size-tiered runs per index instead of leveled compaction.

## Reads beside a write load

In a live replica node a cache miss costs about 250 ns, and descents of the overlay took 4.7% of the CPU time. Seeks in Pebble took as much, because each visits a file in
up to 14 sublevels.

| Change | Idea |
|---|---|
| A hash table per generation and primary index (48a5eac) | It maps a key's 32-bit hash to the last version put with that hash. No entry proves absence. The reader needs the record anyway, so comparing its key is free, and a mismatch falls back to the tree |
| One seek per short scan (48a5eac) | The seek that probes for a gap also starts the scan. Only empty ranges record a gap: the others had filled the cache of 4,096 |
| A cache of hints for keys in Pebble (90eb749) | Never invalidated, because the live bit and the key decide whether a hint is right |
| The gaps of the previous epoch (90eb749) | A range that was empty before the last sync point has all its entries in the two overlays |

`BenchmarkReadsAfterSyncPoints`, µs in three alternating runs at a load average of 10. The last column is inferred from the code path, not from separate builds.

| Read | bca7945 | 90eb749 | Change |
|---|---|---|---|
| Row of the active generation | 3.0; 2.6; 2.6 | 1.4; 1.3; 1.6 | Hash table |
| Row of the previous one | 2.8; 7.6; 9.5 | 1.8; 1.5; 1.7 | Hash table |
| One of 100,000 old rows, read four times on average | 7.4; 9.5; 9.1 | 5.0; 4.9; 4.7 | Hint cache |
| Short scan in the active generation | 17.3; 15.7; 13.2 | 4.3; 4.1; 4.6 | Gaps only for empty ranges |
| Short scan in the previous one | 17.4; 12.7; 16.1 | 5.2; 5.9; 6.7 | Previous gaps |
| Short scan of old rows | 16.6; 17.2; 18.0 | 14.2; 16.3; 17.6 | None |

A scan of old rows still seeks in every sublevel. Bloom filters over index key prefixes would be the next step.
