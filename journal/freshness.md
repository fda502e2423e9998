# Freshness and the relay

## Problem

A node must call itself stale when it may lack a transaction saved more than 2 s ago, through a sibling as well, and whatever happens
to clocks, processes and links.

## Options

Only the last was built (4716a24); the others fail on paper.

| Option | Failure |
|---|---|
| Time since a heartbeat arrived | A resumed process reads old heartbeats from its socket buffer and calls itself fresh |
| The leader's wall time in the heartbeat | A clock that is behind makes old heartbeats look new |
| A quorum round for each subscriber's request | Sound, but the leader's work grows with the number of parties |
| Long poll, answered with the confirmation time relative to the poll's arrival | Every delay makes the estimate earlier. It composes over hops and needs one quorum round for all subscribers |

A heartbeat also carries the root. With the height alone, a node on another branch of equal length would be fresh.

Catch-up could not rely on stored checkpoints: a log node that has itself caught up holds none for a long range, and the subscriber would
have to buffer all of that range. Each group of about 2 MiB instead carries the subtree roots up to the newest checkpoint.

## Idle cost

The first version kept a standby connection to every earlier sibling, and ran the source selection at each heartbeat. We had guessed 50 µs per message,
which would have been negligible. Percent of one core per node, 3 parties, one run of 15 s each on a loaded 8-core VM:

| Version | Replica 1 | Replica 2 | Replica 3 | Verifier | Log node |
|---|--:|--:|--:|--:|--:|
| Standby links, fixed timers | 1.23 | 1.09 | 1.12 | 1.21 | 1.06 |
| One link, slower idle timers (6dd9c40) | 0.97 | 0.80 | 0.76 | 0.54 | 0.84 |

The log nodes gained a fifth without using these changes, so that much is noise or comes from other commits between the two builds. The changes were measured only together.
Five heartbeats a second remain; read-your-writes among siblings needs that rate.

[log-fan-out](log-fan-out.md) continues with the choice of a source in a large network.
