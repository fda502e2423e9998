# State layout, snapshots and recovery

The state must answer reads at any height, commit 1,000 batches a second without an fsync, and restart in seconds at 16 billion
versions. The first version is commit 2299911. Timings are single runs of `go test ./internal/storage/state -bench .`, in wall time, on an
8-core VM with a load average of 8 to 20. Options without a number were rejected by reasoning and not built.

## Snapshots that pin nothing

The first plan was MVCC: a Pebble snapshot and an overlay with a value chain per key, both reference-counted. Then 10,000
connections with open transactions could each pin an overlay of tens of megabytes, and `AS OF` would still need a second mechanism.

Versions already point to their predecessors, so a snapshot became only the version counts, and a read steps back from the
newest version until it is below the count. There is no release call, and every concurrent read exercises the `AS OF` code. The cost is
that a snapshot older than two sync points also consults the dead entries.

| Finding a row's version at a height | Cost per update | Decision |
|---|---|---|
| An index entry per version | One LSM write, which the overlay cannot absorb | Rejected |
| Skew-binary jump pointers in the records | A read of an older, often cold, record | Rejected |
| An index entry for every 16th version of a key | 1/16 LSM write; none for most rows | Chosen |

A read at a random height of a row with a million versions takes 27 µs, including finding the counts of that height. A uniform
read of a current row among a million takes 9 µs. Scans take 0.4 µs per row by primary key and 0.9 µs by a secondary index.

## Reading records

`mmap` would avoid system calls, but a cold page blocks one of Go's four processors, an I/O error becomes a signal, page tables
for 2.5 TB could take 5 GB, and it bypasses the file system interface through which the tests inject faults. We use `pread` with
a lock-free cache of immutable 4 KiB blocks, which rows alias. Written blocks enter the cache directly.

An offset for every 8th record costs 1 byte per version instead of 8, and tree nodes from level 5 cost 2 bytes instead of 64.

## Bitmaps

At 16 billion versions the live bitmaps take 2 GB, too much to load at start-up. Updating them in place would need a redo
journal. Storing leaves and every fourth tree level in Pebble makes them atomic with the indexes, and a uniform update
rewrites 256 bytes. Rehashing costs about 0.5 µs per `trade` transaction in batches of 100. A whole batch of one row takes 13 µs.

Proofs need the bitmap at a countersigned height. Instead of retaining copies, the prover redoes or undoes versions on a
private copy of the stored one. We estimated 25 to 75 ms for that; it measured up to 180 ms, so the prover keeps opened bitmaps
([key-index.md](key-index.md)).

## Mistakes

- The index prefix held 32 bits of a 64-bit table ID (fixed in 8e03e5d).
- Pebble calls `Logger.Fatalf` when a manifest write fails, and by default exits the process. Ours reports the error and blocks, so
  each call that takes Pebble's mutex runs where it can be abandoned.
- Pebble applies no backpressure to ingestion, and keeps only 1,000 files open by default (8025ce4, f07e904).
