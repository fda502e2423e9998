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

## First decision

The third rule. The gap by size removes about two thirds of the batches, and the gap by activity another
20-30%. On this machine the effect on a replica node's CPU was within the noise. The rule by activity adds
up to 10 ms to a commit when many nodes submit, which lowers closed-loop throughput with few connections.
That cost has not been measured on a quiet machine.

No rule delays a lone commit. `BenchmarkOrder` took 1.9-2.4 ms from `Submit` to a verified checkpoint
with three log nodes, at a load average of about 10.

## Following the load

That cost turned out to be a third of the latency at moderate load. Seven transactions in a batch already gave the full gap, and a
replica node waited 2 ms between submissions at any load. Now the gap is 1 ms per 10,000 tx/s, and the submission interval 1 ms per 25
pending transactions (e36d20c). Both round down to whole milliseconds, because an idle Go process rounds a shorter timer up. Without a gap, the
next batch waits for the previous one's checkpoint, which needs no timer.

One party on a 32-core VM, `trade`, three alternating runs of 3 s. The two rules were measured only together.

| Load | Before | After |
|---|---|---|
| 24 connections: tx/s | 3,372; 3,414; 3,513 | 4,662; 4,691; 4,730 |
| 24 connections: p50 ms | 6.8; 6.7; 6.7 | 4.8; 4.8; 4.7 |
| 9,000 tx/s: p50 ms | 9.7; 8.2; 8.3 | 6.6; 6.6; 6.5 |
| 9,000 tx/s: replica CPU µs per transaction | 206; 178; 187 | 236; 233; 235 |
| 50,000 tx/s offered: replica CPU µs per transaction | 89; 76; 82 | 79; 80; 71 |

So the nodes spend CPU that they have to spare, and no more at the peak.

With 40 parties at 50,000 tx/s, 5 ms batches cost a verifier no more than 10 ms batches (30-31 against 32 µs per transaction), and
the median commit took 65 instead of 72 ms, in runs that also differed in their [streams](log-fan-out.md). So the gap by activity shrinks toward the time in which 250 transactions
arrive (950df55). At low rates it stays at 10 ms, where the latency budget has room and a batch's fixed cost dominates.
