# The ledger as the only write-ahead log

## Problem

A log node must sync a batch before it signs, and Raft may truncate an uncommitted suffix. A separate Raft log would write
every batch twice. Start-up and memory must not grow with five years of batches, and the file system interface that lets
tests drop unsynced writes (Pebble's `vfs`) cannot truncate a file.

## Decisions

**Only segments are synced on the commit path** (36df772). The index and the tree are rebuilt from the last sync point, which
is always at a committed height, so no truncation can overwrite the entries that it relies on. A sync point at the last
height was the first design; on paper it needed an extra sync inside every truncation. A test counts the operations: one
segment write and one `fdatasync` per append and sync, and the same number of file operations to open 64 or 1,024 batches.

**Truncation is a record, and a torn tail is never overwritten.** Overwriting in place can revive an intact record that lies
beyond the tear, when a new record happens to end where it starts. Recovery starts a new segment instead, whose header names
the end of its predecessor.

**An unsynced mark separates damage from a torn tail.** Stopping at the first bad checksum silently drops synced batches.
Searching for a later valid record gives false alarms, because unsynced pages reach the disk in any order. A synced length
doubles the syncs. The mark costs one 12-byte write after each sync and is always a lower bound.

**No preallocation.** Write of 16,000 bytes plus `fdatasync`, 400 times each, interleaved, on ext4 on a loaded 8-core VM:

| File | Median µs | p90 µs |
|---|--:|--:|
| Appended | 379 | 475 |
| `fallocate` first | 354 | 463 |
| Filled with zeros first | 174 | 272 |

`fallocate` gains almost nothing. Zero filling saves 0.2 ms of a 5 ms commit budget but doubles the bytes written, since segments
are kept and cannot be recycled. It is worth another look on a disk with slow journal commits.

**Repair appends.** A replacement batch goes to the active segment and the index is pointed at it. One path then covers an edited
byte, a damaged index entry, a missing segment and a read-only archive.

## Cost

`BenchmarkAppendCommitted`, 50 transactions of 300 bytes per batch, three runs on the same loaded VM: 23.5, 23.9 and 25.5 µs of wall time
per batch, about 0.5 µs per transaction.

## A wrong first version

The archive counted as available whenever its directory existed. An unmounted mount point exists too, so the scrub would have raised an
integrity alarm and fetched the whole archive again. Two nodes configured with one directory would also have overwritten each other's
segments, which have equal names and different contents. A random ID in both directories fixes both.

## Later changes

**Zero filling, for small batches only** (22eefcf). It doubles the bytes written, which does not matter while a batch has at most 4 KiB. Together with keeping small
records in memory until the sync, it shortens [a lone commit](commit-latency.md#further-changes). Recovery continues in a tail of zeros, since no record can hide there.

**Smaller syncs on party nodes** (5ae9c36). At 50,000 tx/s with seven nodes on one disk, 0.1 to 0.8% of a log node's syncs took over 16 ms, and none over 64. The four
party nodes each synced 10 MB once a second, at the same moment. Outside the product, on a loaded 8-core VM, three writers synced 50 KB every 5 ms beside four such nodes.
In three alternating runs their p99.9 was 25, 30 and 23 ms, and 10, 16 and 16 ms when the four synced every 100 ms. The p99 did not change. The gain was not measured in the product.

**Evicting old segments from the page cache did not pay** (22eefcf, removed in 77e1331). On a fresh VM, 1.2% of a replica node went to the first touch of new cache pages, and
the idea was to reuse freed ones. With the VM's memory touched beforehand, appends fell from 1.4% to 1.1% and the scrub, which then read from the disk, rose from 0.6% to 0.9%.
Outside the product, 50 KB took 60 µs instead of 53. Whether rows stay cached longer under memory pressure was not measured.
