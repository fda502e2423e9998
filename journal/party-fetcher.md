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
