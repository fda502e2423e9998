# Accounting for all of a commit's time

## Problem

At forty parties and 50,000 tx/s, ordering took 31 ms beyond the round trip, and about 15 of them were in no stage. Each stage began and ended on one node, so the links had none.
The stages also counted batches on different nodes, and their means could not be added.

## Options

| Option | Verdict |
|---|---|
| Compare the submission's signing time and the batch's timestamp with local clocks | Not built. It needs no protocol change, but the timestamp is a median of clocks that moves with the delay of their samples |
| Estimate each pair's clock offset | Not built. It needs an exchange on every connection, and assumes symmetric links |
| Let each node export its own hop | Not built. A party uses whichever copy of a checkpoint arrives first, so the hops' means do not add up |
| **Send the durations with the checkpoint, and measure each link above its recent minimum** | Chosen. Offsets cancel, and the remainder must equal the round trip, which checks the method |

With two parties of three replica nodes on one machine, 30 ms of round trip and 3,000 tx/s, the remainder was 30.18 ms, and 0.18 of a commit's 38.05 ms were in no stage.
The cost is about 60 bytes per batch and connection.

## What it showed

The median machine at forty parties and 50,000 tx/s spent 7.1 ms until the leader's append, 12.5 in replication and 3.3 on the checkpoint's way to a follower, against 2.4 from there to the
origin. So the missing time was on the leader's links. That leader had 1.7 cores of steal time, which led to [a better choice](leader-choice.md) and to [checkpoints at the followers](follower-checkpoints.md).

## Mistake

The first version showed 0.00 ms for the relay between siblings, on one machine and at full size. We took the former for a fast loopback. A party node's relay server had no trace, so siblings forwarded nothing.
