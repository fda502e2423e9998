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

The meter first divided a partial window's count by the whole window, which gave 7 ms instead of 5. It now uses the last complete window, and the partial one only
as a lower bound (67b3422).

## Longer gaps at the peak

Signatures, receipt trees and socket writes cost the same for a batch or submission of any size. One party on a 32-core VM with four cores per node,
45,000 tx/s for 4 s, two alternating runs. The very first run began with a backlog.

| Batch gap, submission interval | Replica node's CPU µs per transaction | Verifier's | p50 ms | p99 ms |
|---|---|---|---|---|
| 3 ms, 2 ms | 70.7; 68.8 | 20.9; 18.1 | 257; 18 | 420; 80 |
| 5 ms, 4 ms (0e7bfd3) | 65.9; 65.9 | 16.4; 16.2 | 21; 20 | 56; 52 |
| 8 ms, 6 ms | 65.3; 64.6 | 15.6; 15.6 | 26; 25 | 64; 72 |

The two limits were measured only together.

## Sharing the submission budget

With 120 replica nodes, each submits at most every 20 ms. The guess was that shares by traffic would lower the p99. `go test ./internal/role/replica/submit -run '^$' -bench BudgetSharing`
feeds Poisson arrivals to 120 trackers, three of which have a quarter of the traffic. Cells are the simulated p50 / p99 ms that a transaction waits for its submission.

| tx/s | Budget | Equal shares | By the square root of traffic | By traffic |
|--:|--:|---|---|---|
| 10,000 | 6,000 | 4.8 / 19.6 | 3.3 / 20.7 | 3.9 / 25.5 |
| | 12,000 | 0 / 9.6 | 0 / 7.1 | 0 / 11.2 |
| 50,000 | 6,000 | 10.0 / 19.8 | 7.1 / 21.0 | 8.6 / 25.7 |
| | 12,000 | 4.9 / 9.9 | 3.4 / 10.5 | 4.3 / 12.8 |
| | 18,000 | 3.0 / 6.6 | 2.0 / 7.0 | 2.7 / 8.5 |

The guess was wrong. The p99 is the interval of the small nodes, which carry three quarters of the traffic, and every share that the busy ones gain lengthens it.
Shares stay equal, and new networks get a budget of 12,000 (cd94dcc). The 6,000 assumed 50 µs per signature check, and a check with tables takes a third of the standard
one's time. On 165 VMs, 12,000 had cost a party node 2 µs more per transaction at 50,000 tx/s. The effect on the commit p99 of 40 parties was not measured again.
