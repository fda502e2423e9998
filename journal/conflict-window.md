# The conflict window

Problem: find the newest write above a snapshot that intersects a row read or a range read, among a million recent writes.
The answer must be the same after a restart, and a dishonest party chooses the snapshots and ranges.

Numbers are from `go test ./internal/replay/conflict -bench .` and `replaybench` on an 8-core VM with a load average of 5 to 55.
They are single runs: use the ratios.

## Options

| Option | Cost per entry | Verdict |
|---|---|---|
| A B-tree per index, with eviction per write (`BenchmarkOrderedTreeAlternative`) | 18 µs wall at a million random keys, against 0.1 µs for an append in the same run, at load 43 | Every write pays for ordering, although few transactions scan. The load inflates this figure heavily |
| Scan the writes since the snapshot | An append | Not built: a 10-byte range with an old snapshot would cost a million comparisons |
| An append-only log per index, whose complete blocks are sorted when a range first needs them | An append | Chosen |

Sorting alone did not bound a query. A range over the whole table that reads one column matches every update of another column.
Each sorted block therefore has a segment tree of column masks. That worst case takes 1.8 µs against 500 writes and 14 µs against 65,534.
For row reads, a key's chain keeps only writes with a column that no newer write has, so a hot row has a chain of at most 65.

## Generations

Sixteen generations that are dropped whole remove the cost of eviction. Their boundaries are a row in the state, so a restart reads only
the newest generation from the version logs, and the others when a transaction needs them. Opening the state and the window took 38 ms at 1.9 million rows (load 2).

A plain count of writes does not bound memory, because one write can have 64 entries of 4 KiB, so writes have weights. The weight depends on the
table's indexes, which a restart knows only in their current form. Hence each batch that changes a table also stores the running weight. Removing that
store, as a planted bug, makes the restart comparison fail.

## Hashing on demand

The first version (2e119c4) hashed every key when it was written and grew its slices from empty. Hashing only when a row read arrives, and sizing a
generation like its predecessor, cut allocation from 2,271 to 1,825 bytes per transaction. CPU went from 27.8 to 26.3 µs, which is within the noise.
The window's share of the profile fell from 0.7 to 0.2 µs per transaction. The two changes were not measured apart.
