# Sorted runs in place of Pebble

With constraints, index inserts, sync points, compaction and seeks took 8 to 11 µs of a replica node's 48 per transaction, and compaction grew with the state.
The indexes of a 2-billion-row state must also be readable from an object store. [Indexes](../docs/internals/indexes.md) describes the result.

Unless stated, figures are from 4 pinned cores of a 32-core Zen 4 VM at a load average of 30 to 45, where one binary varies by 20%. The replay is that of one recorded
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
