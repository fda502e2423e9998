# Read-your-writes across a party's three nodes

A client that commits on one node and reads on another must see its write unless the read is labeled stale. The client
carries no token, and the three nodes have no consensus among them. The options below were reasoned about; only the last was built.

| Option | Normal cost | With a sibling down |
|---|---|---|
| Each read asks the log leader for its height | One wide-area round trip per transaction start, doubling a 30 ms commit | The same |
| Majority: a commit waits for one sibling, a read asks one sibling | A local round trip per read | Fine with one down; a lone survivor cannot answer |
| Pairwise leases | Idle renewal traffic | A missing lease cannot tell dead from cut off, so all reads go to the log |
| Commits wait for all siblings, bounded by the 2 s staleness limit | One small frame per batch and sibling | Every commit takes 2 s |
| **The same with a 750 ms window, and a mark in the ledger for a late sibling** | The same; reads pay two atomic loads | Commits wait up to 750 ms for about a second, then run at full speed |

The ledger is the arbiter that the three nodes otherwise lack. A node that is fresh has seen its own mark, and removing the
mark takes effect at one height for everyone. `internal/role/replica/sibling` has the argument.

A sibling acknowledges when it has *applied* a batch, not when it has received it. Receiving would answer commits sooner, but
every read under load would then wait for the batch being applied.

The window is three and a half heartbeats. A shorter one would block reads on every late heartbeat at a 40 ms round trip.
The cost of the design: during a log failover, reads wait from 750 ms until the new leader's heartbeat or the 2 s stale label.

A seeded simulation of the rule finds no missed write in 100 seeds, and finds them at once if the reader ignores its mark.

## Acknowledging a small batch on arrival

This was later extended to all batches, and then [removed](commit-path.md#what-the-short-runs-had-hidden).

The argument against acknowledging on receipt does not apply to an idle node and a batch of a few rows. Such a sibling now acknowledges at once, and a read
that begins afterwards waits for that one batch. Transactions without a SQL user are excluded, because a step of a schema job is small and slow.

The first version (64a6fa0) signaled the sending goroutine before it appended the batch. Go runs the goroutine that was woken last, so the acknowledgement left
only 34 µs before the replay ended. Signaling after the append (a8e03e5) lowered the fastest tenth of the relaying node's commits from 2,620 and 2,610 µs to
2,361 and 2,383, and the median by 60 and 220 µs, on a loaded 8-core VM. Commits at a sibling gained nothing measurable.

## A sibling that crashes

SIGKILL of the relaying node at 50,000 tx/s, with a restart 4 s later, on a 32-core VM with four cores per node. Times count from the kill.

| Step | Seconds |
|---|---|
| The siblings stream from the log | Under 0.25 |
| Commits resume, after the window | 0.7 to 0.8 |
| Commits stop waiting for the node | 1.0; 1.4 before the first change below |
| The restarted node has opened its stores | 4.3 |
| It has replayed from its last sync point, and opens its SQL port | 7.7 to 8.4 |
| It is attached | 0.3 to 0.6 later |
| The load generator has returned all its clients | Up to 6 later, by its own rule |

The kill itself came up to 0.2 s after the time that was noted for it. Three rules changed (64a6fa0). A sibling whose connection has closed is marked after 50 ms instead
of 400. A node attaches only when its replay is within 100 ms of its ledger, not 750. It relays only when that is within a second.

Their effect on the backlog was below the noise. It was gone 13 s after the kill with them and 10 s after it without, in one run each. With them, but before the SQL worker pool and the longer batch gap,
1.2 s of backlog remained after 31 s on another instance. So CPU headroom decides this target.

The window cannot be skipped for a refused connection, which a firewall can produce while the node still serves reads.

These runs exposed one defect. A node that was killed before its first sync point had no batch by which to judge its age, so it copied a snapshot and restarted (7e697ae).

## A sibling that is slow

The relaying node ran for 4 ms of every 124, by SIGSTOP and SIGCONT, under 4,000 tx/s on a loaded 8-core VM. A client at its sibling committed serially for 23 s. One run each;
the percentiles are weighted by time.

| Code | p50 ms | p90 ms | Marks written | Changes of the sibling's source after start-up |
|---|--:|--:|--:|--:|
| bca7945 | 276 | 543 | 14 | 8 |
| With the three rules above | 130 | 260 | 0 | 0 |
| The node also detaches itself and stops relaying (10d786d) | 36 | 127 | 2 | 2 |

The slow node throttles its party until it keeps up, so neither its replay lag nor its acknowledgements reach a limit. A shorter timeout for acknowledgements would not do: a
paused node finds its healthy siblings late too, and would detach them. So each node judges itself, by the delay of a 50 ms timer. That took about 4 s here, after which
the slowest commit of each second took 39 to 86 ms. With 23 nodes saturating two cores, none of the 15 replica nodes detached itself.

Pauses below 40 ms are not detected. A node that ran for 5 ms of every 40 stayed attached, and its sibling's commits took about 70 ms. Nor is a node whose network alone is slow,
until its acknowledgements are 400 ms late.

## Siblings that lag

A commit skipped one sibling after 12 ms, but only once the other had applied the batch. At forty parties, the healthy node of a party with two slow ones, or with one slow and one detached, therefore had their latency:
the p99 of the stage `siblings` was 181 ms. Its clients had nowhere to move.

| Option | Result |
|---|---|
| Acknowledge on arrival | [Tried](commit-path.md#what-the-short-runs-had-hidden). Every read then waits for a batch |
| Report the received height instead of the applied one | Not built. When all three nodes replay a large batch, their reads would wait although no commit has been answered |
| Hold back only the reads that touch a pending write | Not built. Hot rows nearly always have one, and a read's label could be below its own receipt |
| The answer to a request promises that request's height for reads 12 ms later | Built (8ca29a88) and removed. A busy node sends those requests anyway, so it cost no packet |

With siblings that replay nothing, a commit waited 17 ms in the simulated network instead of 750. But in [two runs at full size](full-size-runs.md#six-factors-in-one-run), promises changed the p99 by +10 ± 10% and +45 ± 40%, and shortened `siblings` by under 1 ms.
The likely reason is that they move the wait from one commit at the fast node to every statement at the second-fastest one. A sibling that lags much is detached within seconds anyway.
