# The commit path at forty parties

## The question for more machines

On 165 VMs, the log and the relay took 31 ms beyond the round trip ([consortium-scale](consortium-scale.md)). If one 32-core VM with
the same fan-in and fan-out does not show them, which stage has them? The smallest cluster that can say has five log nodes in three sites,
one real party, and four VMs that emulate the other 39.

`consortiumbench` emulates them: 117 origins that pace and sign 37,500 `trade` transactions per second, and their streams. The real party is the busiest one,
with 12,500 tx/s over 2,500 connections. On one 32-core VM without delay, `order` took 20 ms, but the five log nodes shared a disk and the generators' cores.
So the figures below are from 13 VMs with 82 cores, with every party at 40 ms. Times are milliseconds.

## Where the time went

At 7094c76, with the roofline for this test network. Its tunnels make the shortest round trip 2 to 3 ms.

| Stage | Roofline | Mean | Cause |
|---|--:|--:|---|
| Wait for the node's submission | 0 | About 5 | 120 nodes share 12,000 signatures per second. The oldest transaction waits 9.4 |
| Round trip | 40 | 40 | |
| Wait for the batch | 0 | About 2.6 | A gap of 5 |
| Replication | 3.5 | 5.8 | One round trip between sites, a sync, and the second-fastest follower |
| Checkpoint to the party's follower | 0 | About 1.5 | One more hop |
| Compress and send | 0 | 1.2 | They began after the checkpoint |
| Transfer, decoding, relay to the siblings | 1 | About 8 | The remainder of `order`, 59.5. Each hop stores and forwards 50 KB |
| Replay | 1 | 7.3 | Half is signature checks, which began after the checkpoint, on a node at 65% CPU |
| Siblings | 0 | 7.5 | The slowest of three replays, and a hop |
| Median commit | 45.5 | 82 | |

So the 31 ms were no single wait. They were the five rows after the round trip, each longer on busier hosts.

## Changes

Commit 3c8e596 has a switch for each. Runs of 10 s at 50,000 tx/s, in this order. The verifier does the same work in each run with one budget, so its
CPU time shows how fast the hosts were. Steal is that of the worst replica VM, in cores.

| Variant | Budget, gap | p50 | p99 | order | replay | siblings | Replica µs | Verifier µs | Steal |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| None of the new mechanisms | 12,000, 5 | 77.8 | 136 | 61.3 | 4.8 | 5.1 | 44.7 | 34.4 | 0.06 |
| All | 12,000, 5 | 68.1 | 108 | 55.0 | 2.0 | 1.8 | 41.4 | 26.5 | 0.28 |
| All | 24,000, 5 | 87.0 | 1,966 | 60.0 | 8.3 | 8.3 | 56.9 | 46.0 | 0.16 |
| All | 24,000, 3 | 66.6 | 147 | 54.6 | 2.4 | 2.4 | 49.4 | 35.5 | 0.16 |
| Without heap prefaulting, as are the rows below | 24,000, 5 | 65.5 | 113 | 56.6 | 2.1 | 1.8 | 41.1 | 34.0 | 0.16 |
| Under a profiler | 18,000, 3 | 71.2 | 232 | 54.4 | 4.4 | 3.4 | 48.0 | 38.2 | 0.07 |
| Without early batches | 18,000, 3 | 70.1 | 156 | 55.2 | 3.5 | 3.0 | 43.6 | 30.1 | 0.32 |
| Without the second source | 18,000, 3 | 67.1 | 228 | 52.6 | 3.8 | 3.2 | 46.9 | 39.6 | 0.09 |
| With the host's BBR instead of CUBIC | 18,000, 3 | 64.5 | 121 | 54.4 | 2.0 | 1.6 | 41.6 | 32.6 | 0.07 |
| Siblings acknowledge replay, not arrival | 18,000, 3 | 73.2 | 135 | 62.0 | 2.3 | 3.3 | 40.5 | 33.5 | 0.03 |
| Without raw socket calls | 18,000, 3 | 66.6 | 118 | 57.2 | 1.8 | 1.6 | 40.4 | 30.9 | 0.01 |
| Without the SQL worker pool | 18,000, 3 | 68.6 | 202 | 55.5 | 2.8 | 3.2 | 44.3 | 32.4 | 0.06 |
| With heap prefaulting | 18,000, 3 | 97.8 | 322 | 64.0 | 6.6 | 7.0 | 49.4 | 41.4 | 0.65 |
| Replies wait for every sibling | 18,000, 3 | 105.5 | 397 | 74.6 | 5.5 | 14.4 | 42.6 | 33.3 | 1.59 |
| No change | 18,000, 3 | 91.7 | 582 | 56.4 | 8.2 | 9.3 | 49.1 | 40.9 | 0.72 |

The hosts' noise exceeds most single effects, so only the stage that a change addresses says much.

- **Early batches** save about 1.5 in replay, 1 in sending and 1.4 at the siblings. Kept.
- **Acknowledging on arrival** saves 1.7 per commit, and raises the p99 of reads from 10 to 16. Kept, up to four unapplied batches, in place of the rule for small batches.
- **The second source** doubles the log's traffic, to 0.9 Gbit/s per node, and shows no gain in the median. It is kept for pauses and failures of a source.
- **CUBIC.** The guess was that BBR paces each batch over the whole gap: before early batches, one pair of runs had medians of 95 and 83. Early batches hide the transfer. Removed.
- **Raw socket calls** between nodes gained nothing. Removed.
- **Heap prefaulting** took a quarter of a core while the heap grew, and no run with it was clearly better. Removed.
- **The worker pool** saved about 4% of a replica node's CPU time relative to the verifier's, and halved the p99 of reads, in one run. Kept.
- **The budget.** The design suggested 24,000 to 36,000. A check costs 15 µs on a fast VM and 35 on a slow one, where 18,000 are already a fifth of the busiest node's CPU time.
  In one run, the clients of a fast VM had a p99 of 81, and those of a sibling with half its speed 143. So CPU headroom decides the p99, and the default is 18,000.

## One slow sibling

A reply waited for all siblings, so every pause of three machines reached every commit. Shorter timeouts do not help, because detaching takes a ledger
commit and a window of 750. [Read-your-writes](read-your-writes.md) had rejected a majority rule for its round trip per read. A time bound removes that cost: a reader may use a
sibling's report for 12 ms, and a writer that lacks one acknowledgement waits those 12 ms. Reads request the reports, so an idle node sends nothing.

Two cases needed care. A restarted node may have acknowledged more than it now has, so it gives no report for one window. And marking the silent node must not suspend the rule,
or commits would stall for a window just after the mark; so the rule depends only on the marks of the other nodes.

## A node at a tenth of its speed

The node ran for 10 ms of every 100. A slow leader handed over after 3.3 s, because one fast round of heartbeats reset its count. The margin is now 40 instead of 100.
A slow relaying node left its siblings' commits flowing, but its own clients kept returning to it and waited up to 10 s. It now refuses them before the TLS handshake.

## Not built

- Leaving submission signatures to the verifiers would save a fifth of the CPU time, but a dishonest log could then make replica nodes execute a forged transaction.
- Checkpoints from the leader to every replica node would save a hop, for 36,000 more writes per second on the busiest log node.
- Submitting in phase with the batches would remove at most 1.5 at a gap of 3.

## The question for the full topology

Emulated parties replay and countersign nothing, and one party has only three chances of a slow machine. Do the p99 and the lag hold for minutes with all 165 nodes, and through faults?

## The first full cluster

| Run at 50,000 tx/s | Result |
|---|---|
| 180 s | The p99 of single generators, per second, was 100 to 2,300. The leadership moved seven times. We stopped the run before its checks ended |
| 50 s, after the two fixes below | p50 67, p99 226; most seconds had a p99 of 110 to 160. Two seconds at 340 and 770 coincide with our profiling of all nodes. All checks passed |
| 100 s with four faults | Nothing lost. The longest gap of a generator was 0.8 s at the median and 1.1 s at the worst |

The emulated run had missed two defects, because its subscribers never lag and never change their source.

- **Compression collapsed.** The cache held 16 batches, which a gap of 3 makes 48 ms. A stream that fell further behind compressed every batch again, on two encoders shared by all such streams, and never caught up.
  The leader spent half its CPU time there. The cache now holds 64 MiB.
- **The leader served streams.** It had a fifth of them, and every party that found its follower late came back to it. Replication took 24 instead of 7. Streams now avoid the leader.

In the fault run, all clients of the lost replica node moved to one sibling, which had a backlog for 13 s while the other had none. That was the generator's rule, not the Go client's; it now spreads them.
One verifier, on a VM with 1.2 to 1.5 of its 4 cores stolen, replayed at two thirds of the rate in both runs.

## The second full cluster

At 1dcc1b5, with the method of [the later runs](earlier-figures.md#forty-parties), but one thread per generator and a CPU loop to screen the VMs.

The first run, 180 s at 50,000 tx/s, had a p50 of 115, a p99 of 10,224 and 75,307 timeouts. The log's VMs had 0.4 to 1.3 cores stolen, and a raw TCP round trip between them took 6 to 16 at the median and 62 to 85 at the p99.
A replica VM of the busiest party had one core stolen. We replaced that VM and one log VM, and changed no code. The next run had a p50 of 66 and a p99 of 410.

So the result depends on the slowest of 165 machines, and screening idle VMs does not find it. Two causes are ours:

- **Clients stay on an overloaded node.** In the fault run, one node of the busiest party had a backlog for 120 s, with 0.7 cores stolen, while its sibling's VM used under two cores.
  A node refuses new connections when its replay is late, but nothing moves established ones.
- **The busiest party has little headroom.** Its nodes replay 50,000 tx/s and each serve 4,200 writes and as many reads. With constraints their VMs used over four cores, generator included.

| Later run | Result |
|---|---|
| 180 s at 15,000 tx/s | p50 54, p99 90 |
| Steps of 15 s at 10,000 to 50,000 | p99 91, 101, 125, 309 and 4,882 |
| 180 s with constraints at 50,000 | 45,000 committed, with backlogs of seconds |
| Four faults in 120 s | Nothing lost; 31,854 timeouts. Gaps of 0.9 s at the median and 1.8 s at the worst. A slow leader stayed 7 s, and a lost node's clients had a p99 near a second for 80 s |

## What the short runs had hidden

Runs of 30 s on the 32-core VM, with one real party and 39 emulated ones, showed two wrong decisions in [Changes](#changes).

- **Heap prefaulting.** The p99 per second alternated between 45 and 150 to 300, and the slow seconds were those before each collection. A new huge page costs 8.6 ms on these VMs.
  [Background work](background-work.md#heap-growth) had already found that. Our runs of 10 s had compared the cost of prefaulting with the hosts' noise. Restored.
- **Acknowledging on arrival.** A trace had 14,700 statements per second waiting a mean of 1.75 ms for replay, and 340 per second without it. A transaction of five statements paid five times to save 1.7 once.
  With all load on one party, those waits took 8% of a replica node's CPU time. Removed.

The logs of the fault run showed three more defects.

| Symptom | Cause | Change |
|---|---|---|
| Some parties resumed a second later than the others | After an election, one late heartbeat check was counted against each follower in turn, within a millisecond. The backlog also arrived in batches of megabytes, which look like a stalled stream | The check restarts with each source. Batches close at 256 KiB |
| A slow leader stayed for 7 s | Its heartbeats often fitted between two pauses | It also counts how late its own timers are |
| A node's clients kept their backlog for minutes | Nothing moved them | The Go client moves idle connections by the delay of its probes. Closing connections at the server would give errors to clients that know only one node |

The question for 14 VMs: with real hops and three minutes of heap growth, what is left in the p99 of the busiest party, and does it recover from each fault within 10 s?

## Three runs on 14 VMs

One real party at 30 ms sends 12,500 tx/s, and 39 emulated ones 37,500. No VM was screened, and each run had other VMs.

| Run | p99 of most seconds | Replica node | Finding |
|---|---|---|---|
| 1 | 150-450 | 2.7-3.3 cores | The single thread of each generator was 82-91% busy, as it must have been for the busiest party on the full cluster. It now has three. Reads that waited for replay woke at each batch and report, for 0.3 cores; one goroutine now releases them |
| 2 | 70-100 | One VM had over a core stolen | Every 6 s, a second had 110 to 230: the period of the sync points. After a replica node's power loss, its siblings' clients were back at 70 to 125 within 2 s |
| 3 | 90-330 | Replay alone took 1.2 cores | With paced, serial flushes, a sync point still added about 60. A collection on the slowest node made reads wait 260 |

In the first run, the slow leader handed over after 1.0 s, but a slow replica node needed 5 s to notice, because it sampled its timer only after a batch.

The second run switched between five variants every 6 s. Each cell is the median p50 and p99 of 20 seconds, at two generators.

| Variant | VM with steal time | VM without | Decision |
|---|---|---|---|
| Unchanged | 63.1; 87 | 60.7; 79 | |
| 7 scheduler threads on the 4 cores | 62.3; 84 | 59.6; 75 | Within the noise |
| Time slices of 0.25 instead of 1 | 63.7; 90 | 60.4; 76 | No gain |
| A batch gap of 6 instead of 3 | 64.1; 88 | 62.1; 80 | The saved CPU time does not pay for the wait |
| Only a transaction's first statement waits for the siblings' commits | 60.7; 82 | 58.4; 74 | Rejected. An insert could fail on a parent row that another connection has just committed |

The last variant should gain more on a node that lags, where each statement waited 15 to 40.

## The third full cluster

The question: with these changes and cheaper replay, which rate do all 165 nodes sustain within 100, with and without constraints, and how much of the rest is due to the hosts?

At 96b2f1a, and from run C on with the fix below. [Earlier figures](earlier-figures.md#forty-parties) has the results. The order was: steps, A, B, a failed run, faults, C, constraints.
Another start was stopped after a minute, because our list of hosts still lacked the busiest party's verifier.

The failed run, 180 s at 35,000 tx/s, had a p99 of 9 s and 34,611 timeouts. The scrub raised a false `corrupt_state` alarm, and within a minute nearly every party had an outage.
The disks were under 10% free, so the nodes kept five minutes of history, and pruning discarded the dropped tables of run A while the scrub was inside one of their indexes.
The scrub then read that table's rows from the verifier, and missed their local entries. All other checks passed. We had deleted the logs before reading the result, so the cause comes from
the alarm's text, the timing, and a test that prunes at every step of a scrub and fails with the same text.

The hosts changed more between runs than the rate did. The mean steal time of the log's VMs was 0.2 cores in B and 0.9 in C, whose median was higher at 70% of the load.
We expected C to meet 100, and had no budget left for a lower rate.

Next:

- Send fewer packets to the leader. Beside 18,000 submissions per second, it gets about 4,800 progress reports by our estimate, and answers each.
- Cut the 60 that a sync point adds at the busiest party.
- Repeat on dedicated machines.
