# Executing a batch before its checkpoint

**Problem.** With forty parties at 50,000 tx/s, the `replay` stage of a commit took 9 ms at the median machine. A batch was thought to arrive 5 to 10 ms before its checkpoint, and only its preparation used that time.
[replay.md](../docs/internals/replay.md#early-batches) has the states and the invariant.

## Undoing a replaced batch

| Option | Result |
|---|---|
| An undo log for the conflict window, sequences, budgets, usage and each cache | Not built. Every later field of the executor would need its entry, and a forgotten one would split the digests after a leader change, which tests seldom reach |
| Drop the uncommitted buffers and rebuild the executor from the state | Chosen. Every restart already runs that code, and the store needs 15 lines |

`Writer.Put` only queues a version, so the belief that it cannot be undone was wrong. Two steps change the store during execution: the first write to a table, and a scan of a range that an uncommitted batch has changed. Both now wait for the checkpoint.

A rewind delayed its batch by 10 to 51 ms in seven trials at 50,000 tx/s, in proportion to the newest generation of the conflict window. A lying source could cause one per batch, so 4,096 heights without early execution follow each.
In sixteen seeds of the simulation, eight of them with only faults of the log, the replica nodes executed 49,000 of 130,000 early batches before their checkpoint and rewound 20 times, and all checks passed.

## Gain

`replaybench --real-time --checkpoint-delay 5ms` on a recorded ledger of 50,000 tx/s with rules, in 300 batches per second, on four cores. The delay runs from the checkpoint to the end of the commit, and includes a timer's lateness.

| Delay, ms | p50 | p99 |
|---|---|---|
| Early preparation alone | 1.70; 1.75 | 6.8; 5.2 |
| Early execution, and hashing of versions and outcomes | 0.73; 0.72 | 5.4; 3.9 |
| Beside a busy loop on each core: early preparation alone | 2.76 | 25.8 |
| The same with early execution and the [cheaper lookups](replay-on-real-nodes.md) | 1.23 | 13.7 |

**The full topology gained only 0.5 ms**, from 4.6 to 4.1 at 40,000 tx/s. There a batch reaches a replica node barely before its checkpoint, so the premise was wrong. The gain will grow if batches reach the parties sooner.

## A second core for a batch that is not early

If nothing precedes the checkpoint, a commit waits for preparation, execution and the commit in turn. "Use a second core within each stage of an early batch" verified the signatures beside the decoding, looked the rows up
on two goroutines, and committed the tables and their hashes on two. We expected 1 ms less. It was removed again.

| Batches of 180, `--checkpoint-delay 0`, three alternating runs on an idle EPYC VM | p50, ms | CPU µs per transaction | Preparing | Executing | Committing |
|---|---|---|---|---|---|
| One goroutine per stage | 3.14; 3.00; 3.05 | 20.0; 17.7; 18.3 | 6.7; 6.4; 6.5 | 5.6; 5.0; 5.2 | 2.6; 2.4; 2.4 |
| Two | 3.04; 3.12; 3.08 | 20.9; 22.0; 21.1 | 5.2; 5.4; 5.2 | 6.1; 6.5; 6.2 | 2.7; 2.9; 2.9 |

The executor lost to cache misses what preparation had gained, and the commit became slower even in elapsed time. Two further pairs had steal time, and gave 3.2 and 7.7 ms against 3.8 and 4.5.
So a batch of under 512 transactions and 128 submissions is now prepared on one goroutine.
