# Pruning and joining from live rows

Every node kept every version and batch, and a replacement copied all of it. The digest covers each table's whole version log, so a node that
deletes versions must still be able to prove and hand over the ones that it keeps.

| Where the live versions of an old log go | Problem |
|---|---|
| They stay, and holes are punched around them | One live row pins a 4 KiB block, so uniform updates free almost nothing |
| Into Pebble | A second read path, compaction of every row, and no place for the Merkle nodes between them |
| Immutable segments, one per subtree, with the roots of the gaps | Segments need their own compaction |

Only the third was built (2465498). A segment verifies by itself against one subtree root, so it is also the unit of a join, of its resumption and of a
repair. A segment is rewritten when a third is obsolete, which bounds the waste at half of the live bytes. The logs became chunks, of which an older
release's single file is the first, so an upgrade converts nothing. Copying the retained suffix instead would rewrite the window in each pass.

For old reads we considered sending the whole SQL statement to the verifier. That needs a SQL server there, with the session's variables and
privileges, and covers neither receipts nor the feed. The stores instead fetch missing records and index ranges, so no reader above them changed.

[docs/reference/capacity.md](../docs/reference/capacity.md) has the measurements: the disk under updates at 32eaeaf, and the replacement at 0f68069.

Under disk pressure a quorum statement replaces the own verifier's answer. Asking each signer for its synced state height would need a service between parties, and adds
nothing: a signer has synced the ledger, from which the state follows. A verifier does not seal early, because with a local archive that stores its live rows twice.

## What went wrong

- The sweep of a dropped index also needs a height threshold. A test that overlaps reads with pruning found that.
- A restarted node exited if its verifier was down and another verifier sent a quorum statement about a pruned height, because it could not read its own root there.
- A join authenticated the state at the plan's base height, but not the choice of that height. A peer could pick one inside the conflict window, so that replay needed the verifier.
- One Pebble commit per swept key space made the power loss test take 190 s.
- A join failed if a table's version count was exactly a multiple of the segment alignment.
- Commits stopped for good at about 21 million rows, and the verifier ignored SIGTERM. We blamed the VM's disk, and reading the code found nothing. In a second run an independent
  `fsync` stayed below 50 ms, and both party nodes slept in the index's backpressure. That waited for fewer than 32 sublevels in Pebble, which compacts by another number: the files
  over one key. A chain of files that each overlap the next has one sublevel per file, at a depth of 2. The wait now uses the depth, and ends if no compaction runs (70d3bb2).

## Left out

- A verifier that signs before it has all history. It still copies every version first.
- Pruning inside the conflict window. Replay reads those versions after a restart.

## Replacement at 30 million rows

At 251c29d, loading passed the 21 million rows at which nodes had hung before 70d3bb2. The new node installed 30 million rows in 43.8 s, the same 0.7 million per second as for 20 million (28 s).
A run with 50 million needs about 50 GB, which that VM lacked. The serving node committed only 29,000 tx/s, also after the transfer had ended; we have not profiled that.
