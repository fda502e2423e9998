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

- A verifier that signs before it has all history. It must sign every interval that it missed, so it needs the key index as of the first one. Peers have merged
  those runs, and a merged run cannot be split again. It would also need a second ledger and state that fill in the background. And under disk pressure, replica nodes
  rely on every signer holding the ledger.
- Pruning inside the conflict window. Replay reads those versions after a restart.

## Speed of a replacement

At 251c29d a node installed 30 million rows in 43.8 s, and 20 million in 28 s: 0.7 million per second. Its only sibling meanwhile committed 29,000 of 50,000 tx/s.

A profile of the join itself, at 3 million rows, had 26% in the kernel's clearing of new pages, 16% in the merge, 12% in hashing and 8% in sorting.
4c29108 reuses the buffers of frames and windows, sorts by radix, writes no Bloom filters for the last level, and merges one table while the next arrives.
Together with delta-encoded runs, that lowered the CPU time of `BenchmarkJoin` from 14.7-17.4 to 13.1-14.7 s for two joins. The changes were not timed apart.

The larger cost was invisible in that benchmark. At 4c29108 on a 32-core VM, 15 million rows arrived at 0.84 million per second, with 45% of the time in the kernel, and in a second
run 17 million at 1.46 million, with 15%. The VM's first use of a page is slow, and segments filled the page cache with data that nobody reads. The join now evicts them.
At a6e4333 the kernel had about 30% in a first run, and the rates were 1.06 and 1.23 million at 50 and 54 million rows.

We did not reproduce the 29,000 tx/s, but found a limit of that set-up. One origin with 1,000 connections saturates at about 53,000 tx/s, and fell to 47,800 while it also served the join. Two origins with 3,000 connections
kept 50,000, before, during and after the join, at 15 and at 50 million rows. In the runs at 50 million, the cores were idle in part and commits fell as low as 25,500 tx/s from about 18 s into the
join. The new node's write rate halved at that moment, and the log node synced on the same disk, so we suspect a limit of that disk.

Ten times the history adds about three gap hashes per row, which are 90 B to receive, hash and write. Only a signed commitment to the live rows alone would avoid that.
We did not add one, because every replayed write would pay for it, and a pruned node needs those hashes to prove its rows to the next one.
