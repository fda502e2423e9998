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
