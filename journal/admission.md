# Admitting by replay time

## Problem

The log limited the bytes that were ordered and not replayed. Small statements that touch many index entries or cold rows passed that limit, and made the other parties stale.
Verifiers reported nothing, so their lag grew without bound.

## Results

Three parties on four cores of a shared VM with a load average of 40 to 100. party1 floods for 10 to 13 s, and an observer at party2 commits 100 or 200 inserts per second.
The control is the same commit with the reports ignored, except in the last row, where it is 2eb96b3. The p99 is the range over the seconds from 2 s after the flood's start.

| Flood | Control: observer's commits refused | With throttles: refused | Their p99, ms | The flood's own commits |
|---|--:|--:|--:|---|
| 2,000 `INSERT ... SELECT` per second; each disk read of the other two parties takes 10 ms | 78% | 0 | 58-85 | 615 per second at a p50 of 284 ms; the rest got 1637 |
| The same at 6,000 per second, ten times the capacity | Not run | **12%**, all in the third second | 55-106 from the fourth | About 600 per second |
| Updates of 20 rows with four indexes on 1,000 connections; the other two replica nodes share one core. Two runs | 76%; 79% | 0; 0 | **137-656; 127-400** | 1,350; 1,610 per second, from 2,160; 2,100 |
| The same, but three verifiers share one core | 0, with a lag of 14 s and growing | 0, with a lag of at most 1.4 s | 13-52 | 930 per second, from 1,480 |

The third row misses the target of 250 ms. The two nodes take CPU time from each other and from unrelated processes, so their capacity changes faster than the throttle follows.
In the simulation, where it varies only from batch to batch, they stay within 55 to 135 ms, and the flood gets 83 to 98% of the time that the others leave.

The price is that bulk work now runs at the speed of the slower third. An import of 800,000 rows in a network of two parties, where three of the four party nodes share one core,
took 10.2 and 8.1 s instead of 5.6 and 3.9. It did not fail.

### With `BenchmarkFlood`

Three runs on an idle VM, at a round trip of 30 ms. The other two parties' nodes have one thread each, and party2's p99 is 34 to 41 ms before the flood. None of its commits was refused.

| Flood | Its statements per second | party2's p99 from 2 s on, ms | Longest lag of its verifier, s |
|---|--:|--:|--:|
| Single inserts on 2,000 connections | 44,000-46,000 | 58; 58; 48 | 0.3 |
| Updates of 20 rows with four indexes | 4,300-5,500 | **338; 477; 430** | 0.6-1.0 |
| Inserts of 1,500 rows | 79-86 | 132; 87; 86 | 0.4-0.5 |
| Scans of a million rows on 16 connections | 5 | 41; 41; 40 | 0.3 |

A trace of the regulator explains the second row. The cost per byte changes by a factor of two to four within 300 ms, probably with the garbage collector and sync points on that one thread.
The throttle keeps replay fully busy, so each rise adds 250 ms of delay before the limit follows. A budget of three quarters would absorb more, but a generally overloaded network would lose that quarter. It was not tried.

Our first observer had 50 connections for 200 commits per second. Its own backlog then turned 400 ms of delay into a p99 of 6 s.

## Decisions

| Question | Chosen | Alternatives |
|---|---|---|
| Whose cost counts | The value that more than a third of the parties report, as for the delay | The median would blame the busiest party when only a third of the parties miss their caches |
| When to start | After 1 s, or sooner the higher the load | Always waiting 1 s leaves a backlog of *k* − 1 seconds at *k* times the capacity, and nodes are stale from 2 s |
| What to hold constant | The delay | A utilization of 90% would waste capacity, because a pipeline is busy long before it is full |
| Nodes that catch up | The load is the leader's current rate times the reported cost, so they cause no throttle | A rule on the delay alone would stop the healthy parties after every outage |
| The byte window | Kept, for each party | See below |
| The origin's pacing of large transactions | Kept | A throttle acts only from 100 ms of delay, while pacing keeps the p99 beside an import under 100 ms. Removing it was not measured |

We meant to delete the window. But feedback needs 150 ms, in which an unpaced party can order tens of megabytes, and a saturated link causes no replay delay at all. Counting the delivery delay
above its minimum would have throttled a party to nothing whenever a route became longer. The window is now per party, so a flood no longer stops the others' batches. Progress reports
became four times rarer.

## What failed

| Attempt | Result | Fix |
|---|---|---|
| Hold only the third at its target | With two equal nodes the slightly slower one drifted to 2.7 s behind. It was a minority, as 13 of 40 equal machines would be | For a limited time the slowest party may lower an existing limit. Its delay then stayed below 0.7 s |
| Let a throttled origin send all that it has pending | One submission took over 100 ms to replay | At most 20 ms of the rate per submission. The worst second fell from 673 to 366 ms, in single runs |
| A minimum of 16 KiB/s | At 5 ms per transaction it took 43% of the time, and the backlog drained too slowly | 4 KiB/s |
| Believe one expensive sample, to react sooner | When all nodes paused in one batch, that batch's party was throttled | A spike counts at once only if the next sample confirms it |

Reporting at once when a node falls behind, together with that last rule, lowered the simulated backlog at five times the capacity from 1.3 to 0.7 s. We expected the same gain with cold rows and
got none: there the first batches take too long to yield two samples.

## Known weaknesses

Time outside the execution of a submission, such as index maintenance and schema jobs, is divided in proportion to the measured time and size. A party whose cost lies mostly there shifts part of it to the others.
