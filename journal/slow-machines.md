# Slow machines

## Problem

On the [full topology](full-size-runs.md#the-highest-rate-within-the-targets), the p99 was 176 at 10,000 tx/s, beside a floor of 77. We listed every party of that run with its nodes' steal time, stages, sources and withdrawals. Times are ms.

| Group at 10,000 tx/s | p99 | Why it stayed |
|---|--:|---|
| Healthy parties | 74-105 | |
| Healthy parties that streamed from the follower with 3.6 cores of steal time | 108-169 | Its pauses were too short for a race, and the ranking by timers did not move them. At 40,000 tx/s they had 630 to 830, and two returned to it after they had left |
| Nodes with 1.5 to 2.8 cores of steal time | 102-930 | Their mean `relay` and `replay` were 3 to 9 and 2 to 16, against 1 and 1. The threshold was 25 |
| Generators on VMs with over 3 cores of steal time, whose clients had all moved to siblings | 243-545 | The generator itself was slow. Their p50 was 81 to 120 |

Our guess had been the fetcher and the siblings' wait. But the least stolen node usually was the fetcher, and the wait for a third node is at most 12. The last row is beyond the database: four such generators send 2.6% of the load.

At 40,000 tx/s, detached nodes that kept their clients had p99s of 0.9 to 2 s. Each of their statements waited for a heartbeat, so detaching was too costly to do early.

## The choice of a log node

The simulated party of [party-fetcher](party-fetcher.md) got a source that delays its batches, but not its timers, by up to 60 for a third of the time. The least delay is 18.

| Design | Mean | p99 | Copies | Copies at 1% packet loss |
|---|--:|--:|--:|--:|
| Races and timers | 25.8 | 72 | 1.02 | 1.02 |
| A trial of 1 s, when announcements suggest it or the preferred source differs | 18 | 18 | 1.05; 1.10 with three slow sources | 1.12 |
| With one backoff for all trials of a preference | 18.9 with three | 54 with three | 1.08 with three | 1.17 |
| **The loser is penalized for 32 s, and a lost trial delays the next by 16 s** | 18 | 18 | 1.03; 1.06 with three | 1.09 |

Announcements alone had failed before, because a slow source announces only while it runs. A trial integrates the difference of two real streams' heights, which is exactly the sum of their batches' delays.
It pays on a lossy link, where it finds nothing: on one of 1.5 streams the p99 rose from 66 to 93.

A race that the first stream won used to double the next race's delay, up to 200, for 10 s. On these VMs that is the usual result, so we suspect it of the stalls of 300 that whole healthy parties had. It now doubles only for two such races within a second.

## Detached nodes

| How a detached node reads | Verdict |
|---|---|
| It waits for a heartbeat | The former design, and still the fallback |
| It takes the applied heights of all siblings | Not built. It would wait for a second slow node |
| It takes the applied height of one attached sibling | Wrong: the writer stops waiting for a node that has marked itself as stopped, before that node knows it |
| **A sibling decides a read of its own, and returns that height** | Chosen. It needs no new invariant |

## Detecting slowness

A node now compares its mean delay with its siblings', instead of counting delays over 25. A cumulative sum of the excess was rejected on paper, because equal machines with rare spikes drift upward.
The comparison of replay costs stays, because only it tells a slow machine with a queue from a fast one with too many clients. One node with all the clients of a closed loop did not withdraw.

`BenchmarkSlowMachine`, on three cores of a loaded VM beside the previous build. Each cell is the p99 of one run, from 5 s after the fault began. Without a fault it was 43 to 59.

| Fault | Pool: before | After | A client that knows only the slow node: before | After |
|---|--:|--:|--:|--:|
| One node pauses 300 of each second | 47 | 54 | 10,179 | 369 |
| It pauses for 15 of 35 on average | 52 | 52 | 8,951 | 183 |
| It pauses for 5 of each 10 | 59 | 66 | 64 | 76 |
| Two nodes pause 300 of each second | 959 | 56 | 10,107 | 373 |
| Two pause for 15 of 35 | 677 | 46 | 6,788 | 117 |

A node at half speed with pauses of 5 does not withdraw. On a quiet machine that costs the pool 3 to 8.

## On the full topology

The next run had more steal time: a median of 0.7 cores at the replica nodes instead of 0.4, and up to 3.7 at the busiest party. Its overall p99 was 195 at 10,000 tx/s. Each cell has the median and the 90th percentile of the generators' p99s.

| Steal time of the generator's VM | Generators at 10,000 tx/s | 10,000 tx/s | 20,000 | 35,000 |
|---|--:|--:|--:|--:|
| Under 1 core, and under 1.5 at its siblings | 49 | 76; 119 | 81; 123 | 102; 211 |
| Under 1 core, beside a sibling with 1.5 or more | 25 | 76; 123 | 90; 155 | 102; 253 |
| 1 to 2 cores | 25 | 137; 194 | 177; 430 | 197; 1,139 |
| 2 or more | 21 | 216; 299 | 261; 471 | 281; 11,731 |

So a slow sibling no longer shows, and the two followers with the most steal time sent 1 and 2 MB/s of 145. **The remaining tail at low rates is the generators' own**: most in the last row had moved all their clients.
Moving gains them nothing at those rates, because each statement then crosses their VM's tunnel. The logs showed three defects:

| Defect | Effect | Fix |
|---|---|---|
| A withdrawn fetcher kept its role. Earlier rejections delayed the next by up to 64 s, and it outbid a successor whose batches it delayed itself | A healthy sibling had a p99 of 2.9 s. One such fetcher stayed for 20 s | It is rejected every 2 s, and a slower node never raises its claim |
| Two nodes stayed withdrawn while the third became slower than they were | That party committed almost nothing for over 5 s | They return after 1 s of that |
| The follower with most streams became the leader, and kept them, because its parties had penalized all the others | It sent 298 MB/s at 50,000 tx/s | Streams leave the leader also for a penalized follower |

## Not built

- **A stream for each replica node**, or a standing second stream. The followers' tunnels already use a core each, and the relay costs a healthy node 1 to 2.
- **Hedged submissions.** There is one leader, and a sibling cannot submit for a node that is paused.

## Catching up

A verifier and a replica node on four cores each fetched and replayed a million transactions with constraints and rules, in batches of 100 with three per signature. They took 180,000 and 197,000 tx/s from their start, on 3.3 cores,
and 260,000 to 300,000 once the ledger had arrived. So batches are not too small, and no stage is serial: the VMs' 90,000 to 130,000 are the price of 17 µs on slower, shared cores.

| Share of the verifier's CPU time | % |
|---|--:|
| Preparing, executing and committing | 63 |
| New heap pages | 12, partly within the row above |
| Receiving and checking the batches | 10 |
| Decoding them again for replay; for the hash index | 6.5; 2.7 |

Only the last row is avoidable, and was left. The benchmark's clients did cost more: while their whole party was stale, each retry opened a new TLS connection. The Go client never did, and they no longer do.

## Thirteen parties return

In `BenchmarkOutage` on an idle 32-core VM, another party's p99 was 46 and 56 while 13 of 40 parties were cut off. Those committed again after 1.0 to 2.0 s. But in the first two seconds of their return, the other party's
slowest commit took 489, 1,012 and 1,796 in three runs. Its fetcher changed its source then. All 85 nodes and their proxies share the cores, so we do not know whether the log's followers or the machine caused that.
