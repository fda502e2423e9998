# Large transactions beside small ones

## Problem

At 1bad7f4, four heavy jobs held another party's commit for 362 to 645 ms, against a target of 250. An import or serial updates of 20,000 rows
raised the p99 of `trade` at 50,000 tx/s to 647 and 1,229 ms, against 100. The replay benchmark explained less than half of that.

## Where the time went

We logged the stages of each slow batch and profiled a running node.

- **Mostly in replay after all.** Of 318 ms with 16 indexes, preparing took 19, executing 153 and committing 70. The replay benchmark sent plain updates; SQL sends deferred
  ones, so each node decodes and evaluates 320,000 expressions.
- **In new memory.** A first touch costs about 4 ms per MiB on these VMs, and the entry lists and the conflict window grew by doubling.
- **Not in reads.** The job with 260,000 reads sent one range, because the origin merges reads. Its 645 ms did not recur, nor did the 423 ms of the 4 MB rows, even on the old code.
  A new job keeps 80,000 reads separate.

## Making it faster

| Change | Measured on a 32-core VM, in single runs |
|---|---|
| Size the entry lists and the window in advance | 16 indexes: 460 to 318 ms, on different instances |
| Load rows, evaluate deferred updates, fill the window and update the primary index in parallel, not measured apart | 16 indexes: 318 to 203 ms. Executing an update with one index: 25 to 15 ms |
| [Hash a large value once](large-values.md#hashing-once) | Twelve 4 MB rows: 85 to 39 ms |
| Evaluate checks in parallel | 407 ms of execution on 4 cores before, 73 ms on 8 after |
| Count staged keys in a map, and check each unique index on its own goroutine | Five unique indexes: an insert's execution fell from 97 to 58 ms, but an update's rose from 190 to 236 |
| Let those goroutines seek the LSM, which has no filter for a new index | That update: 236 to 81 ms |
| Charge index entries before deriving them | An oversized insert with 63 indexes aborts after 3 ms of execution |

Parallel work happens before its charge, so an early abort would make it free. Each such step is therefore bounded by the free allowance or by work that is already charged.
It produces only results that the serial path may use, and tests compare the digests with those of one worker.

Serial work takes 1.2 to 2 ns per unit for expressions, keys and entries alike, so the charges are in proportion. The limit itself, 256 MiB plus 32 per body byte, is what still allows
250 to 480 ms. A lower one would fail imports into tables with many indexes or costly checks, whose transactions have a fixed size. A shorter encoding of repeated expressions
would shrink bulk updates up to 16 times, but also their allowance; it is not built.

## Pacing

One pause at the origin now serves all large work, and `BATCH LIMIT` has lost its own. T is the measured replay time of the transaction's batch.

| Pause | p99 beside serial updates; an import, ms | Verdict |
|---|--:|---|
| Half of an estimate | 1,229; 647 | |
| Until replay has been idle for T | 342; 1,040 | Replay is idle half of the time at peak, while the SQL path is still behind |
| Until replay has been idle for 4 T | 93; 86 | Slows jobs on an idle network too |
| **T times 1 to 20, by replay's busy share** | 74; 57 | Chosen. This run also had the parallel replay |

Three alternating runs on a quiet 32-core VM; the later commit has unrelated gains too:

| | 1bad7f4 | 8f638cc |
|---|--:|--:|
| Slowest commit with 5; 16 indexes, ms | 98-116; 256-297 | 92-102; 177-208 |
| Slowest commit with updates of 4 MB rows, ms | 66-71 | 48-61 |
| `trade` p99 beside serial updates; an import, ms | 778-1,016; 158-557 | 59-62; 41-48 |
| Duration of those two jobs, s | 7.5-7.8; 5.8-6.8 | 10.0-10.1; 8.9-9.2 |

The pause does not see a backlog in the SQL path. With 18% steal time, the p99 beside serial updates was 360 ms.

## Mistakes

- We dropped the pacer's count of waiting bytes, because the transactions' memory pool covers them. An overloaded node then stopped refusing at once. The pacer now has the only count.
- A benchmark job above the whole work budget retried for five minutes and stalled everybody each time: every attempt emptied the budget, so none got the final error. The pacer now waits for a full budget.
- During a delete of ten million rows, two single-row batches took 394 and 461 ms to prepare. A lookup of a deleted key probed for the next live key, past every tombstone.
  Lookups no longer probe an index that has had a bulk delete, until the next restart. A test counts the steps; the 924 ms of that run were not measured again.
