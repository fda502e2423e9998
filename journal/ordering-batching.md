# When the leader closes a batch

## Problem

Each batch costs every node wake-ups, a checkpoint verification and a state digest. A fixed delay would
amortize that, but would add to every lone commit, whose budget is 5 ms.

## Options

`vinterdb bench --rate 1000 --duration 5s --warmup 1s --rows 10000` on the default local network, about
6,000 transactions, two alternating runs each. The 8-core VM had a load average of 40 to 70 from other
work, so latency and throughput said nothing, and the CPU figures are rough.

| Gap after a batch | Batches | Bytes received per transaction, replica node | CPU µs per transaction, log node | CPU µs, replica node |
|---|---|---|---|---|
| None | 4788, 4473 | 407, 381 | 340, 318 | 246, 236 |
| 0.5 ms per further transaction, up to 3 ms (2cda67d) | 1455, 1861 | 306, 331 | 218, 299 | 196, 261 |
| Also 1 ms per further active submitter, up to 10 ms (2ab809a) | 1167, 1292 | 313, 305 | 210, 247 | 214, 250 |

The first row is the third with `pipelineGap` and `batchGapPerSubmitter` set to 0.

## Decision

The third rule. The gap by size removes about two thirds of the batches, and the gap by activity another
20-30%. On this machine the effect on a replica node's CPU was within the noise. The rule by activity adds
up to 10 ms to a commit when many nodes submit, which lowers closed-loop throughput with few connections.
That cost has not been measured on a quiet machine.

No rule delays a lone commit. `BenchmarkOrder` took 1.9-2.4 ms from `Submit` to a verified checkpoint
with three log nodes, at a load average of about 10.
