# One fetcher per party

## Problem

After a dip of one second, a party on a link of 2.4 times the ledger's rate stayed stale for good. Heartbeats shared a connection with the batches, so a backlog looked like a dead source.
Each of the four nodes then subscribed to the log itself, and [fallback sources](bugs/slow-link-duplicates-streams.md) added more copies. Five selectors made these choices independently.
Even without a fault, the log sent every batch twice to each party: 5 to 9 Gbit/s at forty parties.

[Distribution](../docs/internals/distribution.md) describes the result.

## Options

| Option | Result |
|---|---|
| Keep the source while batches arrive | Tried earlier. A slow source then keeps the node from faster ones |
| A fixed fetcher by rank, to which the role returns | Not built. A node that pauses 300 ms of each second would lose and regain the role each second, and each takeover costs a round trip |
| All four nodes pull a quarter each | Not built. They share one link, so it gains nothing, and a paused node would hold back a quarter of the ranges |
| On the second connection, fetch each late batch | Not built. Every batch of a pause would be a round trip late. A race moves the whole stream once |
| Claims, races and windows | Kept |

## What the simulation found

The machine was written against a simulated party: four nodes, five log nodes, 1 MB/s in 250 batches, 30 ms. The ratio is the time until it is current after a dip of 5 s to 0.1 MB/s, on a link of 1.5 MB/s, divided by
what the missing bytes need. Each row adds to the previous ones. The first design is the commit "Add a state machine that chooses a party's sources".

| Change | Fair queueing | Shared queue of 256 KiB | Of 4 MiB | 256 KiB at 200 ms |
|---|--:|--:|--:|--:|
| First design | 1.26 | 2.15 | 3.42 | 2.66 |
| A new fetcher that is already behind pulls at once; a late stream's source is probed; a smaller first window | 1.24 | 1.38 | 3.45 | 3.04 |
| A sibling takes over after 7 s without gain, instead of 3 | 1.25 | 1.51 | Never | 2.50 |
| No race behind a long queue; the window follows each reply's delay instead of a sampled rate | 1.11 | 1.14 | 2.43 | 1.34 |
| One window per source; a stream in a long queue is not ended | 1.06 | 1.15 | 1.43 | 1.34 |
| The challenger's backlog is discarded too; idle sources are probed, not watched; a short race for the preferred source | 1.03 | 1.13 | 1.00 | 1.33 |

With fair queueing nearly everything works. **A shared queue was the hard case**, and the proxies of `vinterdb dev` do not have one.

- **Silence proves nothing behind a queue.** The first design closed a connection that had been silent for twice the time that its bytes should need. After a dip, all were. Now a later poll must have crossed the link first.
- **One window for all sources** ("Adapt one window for all sources to the replies' delay") let one slow source shrink it for the fast ones. A catch-up that needs 2 s was still 4.4 s behind after 4 s. With one window each it takes 2.6 s.
- **A second stream on every lost packet** sent 1.26 copies at 1% loss and gained nothing, because the retransmission arrives first. On a link of 1.5 streams it was metastable, with a p99 of 2.1 s. Doubling the delay after each such race gives 1.03 copies and the same p99 of 63 ms on a wide link.
- **Penalizing a stream because another source announces more** let one lying log node demote all the honest ones in turn. The announcer must now deliver in a race.
- **A sibling's reply is no measure for the link.** One range from a sibling made all four log nodes look slow.
- **A rejected sibling stayed rejected for up to 128 s**, and the party kept two or three fetchers meanwhile. It failed 17 of 300 random schedules. A current group from that sibling now clears it.

## Real processes

`test/links`, alternating with 2eb96b3 on a 32-core VM. All runs but the last of this release had heavy steal time. Latencies are in ms.

| | 2eb96b3 | With the fetcher |
|---|---|---|
| Mbit/s into a party, on an unlimited link | 15.3, 15.6, 16.0 | 8.0, 7.9, 9.1 |
| Seconds until it is current after a dip of 5 s, on 13 Mbit/s | Never, three times | 7.8, 7.1, 7.4 |
| p99 at 40 ms without loss | 104, 85, 70 | 87, 90, 53 |
| With 1% loss | 106, 109, 97 | 134, 143, 119 |
| p99 at 30 ms without pauses | 88, 74, 60 | 79, 84, 44 |
| The source pauses 300 ms of each second: p99; maximum | 74, 84, 64; 96 | 106, 118, 46; 145 |
| The fetcher does | 62, 78, 54; 106 | 67, 75, 50; 101 |

The missing bytes need 9 s at the stream's rate. Ranges have one checkpoint for many batches, which by our estimate lowers that to 5.5 s.

**One copy has a price.** Loss adds 46 to 66 to the p99, which is within two round trips, but two streams held it to 27. A pause now costs 50 and a round trip once, and again whenever a penalty ends.
The kernel had no `netem`, so loss was a delay in the proxy. A real connection that has been idle also starts with a small congestion window, which no test here shows.

| Bytes from the log per `trade` transaction at 10,000 tx/s, one run each | Plain | With constraints |
|---|--:|--:|
| 2eb96b3 | 425 | 614 |
| One copy, with other changes of the same release | 262 | 353 |
| Also compressing from 4 KiB instead of 16 | 209 | 270 |

Zstandard's default level saved 1.4% of a batch of 48 KiB for 70% more time, and was not used. An idle party receives 7.3 KB/s from the log instead of 3.8, for the signed heartbeats and the second connections.

Networks of up to eight parties used to stream from the leader. Since followers form checkpoints themselves, they are no later: one client's median commit was 1.9, 1.6 and 1.3 from a follower, and 2.1, 1.7 and 1.6 from the leader. The special case is gone.

## What forty parties showed

On 165 VMs at 50,000 tx/s, the stages `deliver` and `relay` took 6.8 instead of 2.4, although the earlier run had recorded no `relay`. Many machines had one or two cores stolen, and nothing took the earlier of two copies any more.
Such a machine rarely makes a batch 25 ms late, so no race moved the stream. In the simulation, with the source paused for a third of the time in bursts of 12 ms:

| Choice of the source | Mean delay, ms; 18 is the least | p99 | Other effects |
|---|--:|--:|---|
| Only races | 21.4 | 58 | |
| By how much earlier another source announces ("Try choosing the source by how much earlier another one announces") | 21.4 | 58 | A slow source announces only while it runs, so the stream returned to it. On a narrow link every announcement looked early: 1.13 to 1.19 copies |
| By each node's own timer lateness | 18 | 18 | It misses a slow network or disk below 25 ms |

With a slow fetcher and a slow standby, the last took the mean from 21.9 to the least too. It has not yet run on the full topology.

After 13 parties had been cut off for 25 s, their first commits came 9 s after the network returned, and most after 17 s. The three parties whose logs we read had every batch after 7 to 9 s. The logs showed three defects:

- The outage had made all log nodes suspect, so parties began by pulling uncompressed ranges from one other party's verifier. A source that has also stopped reporting is now only unreachable.
- 183 connections went through tunnels, because the direct dial was waiting for a retransmission. A new direct dial now competes with the tunnels.
- Nodes changed to following their verifier 109 times in five minutes, although it is the last choice. Every node but the standby now waits four times as long.

`BenchmarkOutage` repeats that on one loaded machine, at only 2,000 rows per second. In one run, all 13 parties committed again after 2.0 s. Another party's median did not rise, but its p99 was 493 against 235 before the outage.
