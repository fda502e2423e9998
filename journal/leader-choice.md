# Choosing the log leader

## Problem

A leader that paused for 300 ms of each second was never replaced, because one good round of heartbeats reset its slowness. At forty parties a leader with 1.7 cores of steal time
kept its place beside a follower with 0.03, because the margin was 40 ms.

## Options

| Signal | Verdict |
|---|---|
| The leader's own timer lateness, beside its round trip | The former design. Followers had nothing comparable |
| Steal time from the kernel | Not built. It misses pauses of the process, busy links and other systems |
| **Mean round trips of clock samples at random times** | Chosen. A sample waits while its receiver is paused, so one number covers the machine and its links, and the previous release already sends it |

## Results

Five log nodes, one party at 30 ms and 500 commits per second on a shared VM. The leader gets SIGSTOP periodically. Single runs; the p99 without a fault is 36 ms.

| Pause | 2eb96b3: p99 of each second, ms | Now | Longest time without a commit |
|---|---|---|--:|
| 300 ms of each second | 325-334 throughout | 330 for 2 s, then 35-41 | 309 ms |
| 50 of each 100 ms | 84-96 throughout | 87 for 2 s, 192 in the handover, then 38-49 | 134 ms |
| 10 of each 20 ms | 45-67 | 44-53, without a handover: the mean wait of 2.5 ms is below the margin | 38 ms |

In the simulation a leader that pauses for 25 of each 50 ms hands over after 5 to 9 s. If leading makes every node slow, three nodes changed the leader twice in eight minutes.
At forty parties the leadership ended on the one log machine with 0.3 cores of steal time; the other four had 1.3 to 2.3.

## What failed

| Attempt | Result | Fix |
|---|---|---|
| Rank the peers by their means in the round | That selects the peers whose samples missed the pauses. The leader with pauses of 25 ms stayed for over 18 s | Rank by a moving average |
| Compare with the follower's worst offer of the round, doubled | Safe, but no leader with a few milliseconds of steal time would qualify | The mean offer, and a margin that reaches a doubling only at 40 ms |
| Let any round with an advantage begin a run | When all links became slow, an old round with 0.1 ms supplied the duration, and the leader handed over | The first round needs a quarter of the run's mean |
| Forget a node's round trip as the leader after 30 s | At forty parties, a machine that had led at 20 ms offered 3 ms between two runs, got the leadership back, and lost it again when the load resumed | Up to 10 ms of it lasts for 16 minutes |

A handover still delays the commits in flight by about two round trips, because their origins first have to learn from the ledger that those submissions are lost.

## The cost of a handover

At forty parties, each handover raised the median machine's p99 of that second to over 200 ms. The old leader refused the submissions in flight, but an origin does not rely on that: it sent a probe to the new leader, and the transactions
only once the probe was in the ledger. Repeating a submission under its own sequence number is safe whatever the log did with it, so the origin now does that first.

`BenchmarkHandover` in `test/links` stops the leader ten times at a round trip of 30 ms. The slowest commit of a handover took 53 to 70 ms, against 104 to 115 at d03d6a3f.
After a crash the origin still sends only the probe, because repeating what was already ordered would fill the ledger with duplicates. Forwarding by the old leader would save another round trip, but its copies could overtake the origin's next submission.
