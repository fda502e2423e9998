# Full disks

## Problem

At 2eb96b3 a node wrote until a write failed, and exited. It could not start again to prune, because starting writes. Only pruning looked at the free space, every 15 s, and kept five minutes.

## Design

One monitor per node turns the free space into [levels](../docs/guide/retention.md#full-disks), and each writer stops at its own level.

- **Fetching stops before replay.** With one threshold, a node that catches up fills the disk with batches that it may then not replay, and only replayed batches can be pruned.
- **Writes are refused before fetching stops.** Otherwise the commits in flight would end with an unknown outcome, and a party that fills its own disk would also lose current reads.
- **The reserve file is released only at a start.** Released at run time it is merely a higher threshold, and the process that filled the disk would take it too.
  It exists only below eight margins, so the 165 nodes of a development network do not write 21 GB.
- **A failed write still ends the process.** Restarting the role in place would have to trust stores whose last write has an unknown effect.

## Measurements

One replica node on a tmpfs of 200 MB, with the default retention. Its clients replace 5,000 rows of 900 B per second for 30 s, among 1,000 keys. One run each.

| | 2eb96b3 | With the monitor |
|---|---|---|
| Commits | 87,305; the node exits after 17 s | All 149,999, at a p99 of 21 ms |
| The same load at its sibling | Not run | All, and the node stays ready |
| Another process takes the rest, and the node restarts | It exits again | It starts, reports the full disk, and waits |
| The disk grows | It needs a start | Ready after 0.1 s |

The first version refused writes for 11 to 19 s at a time on a disk of 16 MiB, although nearly all of it could be pruned. Only synced heights can, and sync points are 15 s apart.
With a sync point before each pass at the critical level, the refusals last 0.1 s. The files also had to shrink with the disk, because the default ledger segment is a third of 200 MB.

The conflict window bounds all this. It keeps the versions of the last million writes, so at 900 B per row a replica node needs about 1 GB however few rows are live. The run above ended with 24 MiB free.

## Log nodes

Log nodes store the same bytes, so equal disks fill together. Stopping each at its own threshold would leave the leader with batches that no majority can store, and then without heartbeats. So a full node
only announces it, the leader stops taking transactions, and a follower stops storing a quarter of the margin later. Empty submissions still pass, because an origin needs one to learn that a refused one is lost.

With one log node on a tmpfs of 300 MB and 1,000 commits of 30 KB per second, 2eb96b3 exited and its replica node became stale. Now the replica node stayed fresh and gave 1637,
and commits resumed within a second of deleting a file.

## Writes that were refused for 13 s

Nodes with a limit of 64 MiB once refused writes for 13 s after a burst of confidential inserts. `BenchmarkConfidentialBurst` reproduced that at once, with 12.4 and 13.3 s without a commit.
All nodes resumed 15 s after their start, so we suspected the state's sync interval. That was wrong: every upload waited for the first `PUT` of the archive's marker.

A new SeaweedFS 4.18 accepts one object, which the tests take as readiness. Its master then waits for volume servers before it creates further volumes, and a lone client's next `PUT` took 13.2 s.
The nodes had behaved as in any outage of the archive. With a store that was ready, the longest time without a commit was 0.1 s for short values and 1.7 s for values of 1 KB, while the burst exceeded the uploads' rate.
