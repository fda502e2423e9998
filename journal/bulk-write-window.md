# Bulk writes of many parties at once

**Problem.** In a [full-size run](full-size-runs.md#with-rules-and-with-slow-nodes-that-keep-single-address-clients), 120 clients each wrote 540 KB that do not compress, and a party went stale. The log's links gave each party about 10 MB/s.

**Cause.** The leader's window admitted 16 MiB, which is 1.6 s at that rate. It also ignored the size of the next submission, so each party below its share could add another 1 MiB: up to 56 MiB for forty parties.
A node is stale once it lacks a batch for 2 s.

**Change.** The next submission counts toward the party's share. The total limit is 8 MiB plus the weight that was ordered in about the last 500 ms and is already replayed, up to 16 MiB. The main job replays 27 MB/s within 100 ms, so it keeps the full limit.
A fixed lower limit was rejected, because it would bind after every short pause at that rate. The two parts were not measured apart.

The network simulation ran 24 parties with one replica node each, three log nodes and a round trip of 30 ms. Four clients per party each inserted 540 KB at once, 52 MB in all. One run per cell:

| Log's link per party | Before: stale parties | Unknown outcomes | After: stale parties | Unknown outcomes |
|---|--:|--:|--:|--:|
| 10 MiB/s | 4 | 0 | 0 | 0 |
| 6 MiB/s | 24 | 28 | 8 | 14 |

At 10 MiB/s the last insert returned after 5.7 instead of 6.6 s.

**What remains.** At 6 MiB/s the burst needs 8.3 s of the links, close to the 10 s in which a transaction expires. A second run had five stale parties, and the parties received 0 to 20% more than one copy. So the saturated links are shared
unevenly, and the window follows the faster half of the parties by design. A follower could serve its most delayed subscriber first; that is not built. The main job needs about 12 MB/s per party anyway.

## A window that follows the rate

The least limit is now 1 MiB instead of 8, and the credit decays in 1 s instead of 0.5. A sustained rate *R* with a time *T* from ordering to the report then gets 1 MiB + *R* exp(−*T*), which covers *R T* up to *T* = 0.57 s.
With the shorter decay that was 0.28 s, which would have limited a network whose parties are mostly 250 ms from the log. Reports had to follow: a node that waits for a whole MiB would leave the smallest window closed.

Three parties with ten clients each inserted 540 KB at once. Each cell has three to five runs of the network simulation.

| MiB/s of each of three log nodes | 3 | 4 | 6 | 8 | 12 |
|---|---|---|---|---|---|
| Before: a node became stale | Always | Once | Once | Once | Never |
| After | Always | Never | Never | Never | Never |

A burst after an idle time now starts with 1 MiB and doubles with each round trip. A new leader starts with 8 MiB, so that the backlog of a failover does not.
