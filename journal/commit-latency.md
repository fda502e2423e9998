# Where an isolated commit spends its time

## Problem

`bench --rate 50` had shown a median of 7 ms, against 2.4 ms for commits back to back and a target of 5. The guess was the
batch gap. It was wrong: no timer applies to a commit after a pause.

## Timestamps

One autocommit insert every 20 ms, at the second replica node of one party, with three log nodes on an idle 32-core VM. Medians of 100
commits from one of six runs, whose totals ranged from 3.0 to 3.75 ms before and after the change of the batch gap.

| Step | µs |
|---|--:|
| Client to origin, and SQL | 240 |
| Sign the submission and send it to the leader | 290 |
| Build the batch | 80 |
| Append, and send it to the followers | 420 |
| Follower's append and sync; the leader's runs meanwhile | 610 |
| Sign, acknowledge, verify | 310 |
| Stream to the first replica node, and verify the checkpoint | 380 |
| Relay to its siblings, and verify again | 410 |
| Replay | 230 |
| Siblings' acknowledgements | 160 |
| Receipt and reply | 280 |

We could not reproduce the 7 ms: the same build gave 3.8 to 4.1 ms at `--rate 50`. The path is seven socket hops of about 0.17 ms each,
since every receiver's core is asleep, and no step dominates.

## Changes

| Change | Without | With | Decision |
|---|---|---|---|
| The leader yields before its sync, so its senders need no second thread (e54e523). tx/s with 24 connections | 5,311; 4,802; 4,946 | 5,529; 5,022; 5,210 | Kept. Isolated commits gained 0 to 0.65 ms |
| Overwrite a zero-filled file instead of appending. µs per `fdatasync`, outside the product | 231-341 | 241-330 | Not built. This file system has no journal; one with a journal may gain |

Not built: forwarding to siblings before verifying, and writing to sockets from the consensus goroutine. Each could save about 0.1 ms. The
first lets the log's garbage reach every node of a party, and the second lets a slow peer block the log.

## Further changes

Serial commits took 2.4 ms, 5.5 times as long as on one MariaDB server. The first guess was signature checks, but those already use
precomputed tables. `perf` on back-to-back commits showed something else: 17 to 23% of each node's samples were in the Go runtime's monitor thread, which
the first system call wakes in an idle process, and as many again in the scheduler.

One network per variant ran at the same time on a 32-core VM, and one client took turns among them, 12 commits at a time. Each row lacks one change.
Cells are the median µs of 240 inserts in each of two runs. The first two rows are the same build, so differences below 70 µs are noise.

| Variant | At the relaying node | At its sibling |
|---|---|---|
| All changes | 2,257; 2,432 | 2,316; 2,378 |
| All changes | 2,205; 2,426 | 2,250; 2,433 |
| Without zeros written ahead of a log node's small batches (22eefcf) | 2,356; 2,525 | 2,408; 2,510 |
| Without keeping small records in memory until the sync (5eb7195) | 2,365; 2,468 | 2,467; 2,635 |
| Without raw system calls on peer sockets (fbb937b) | 2,303; 2,475 | 2,412; 2,536 |
| Without [acknowledging on arrival](read-your-writes.md#acknowledging-a-small-batch-on-arrival) (64a6fa0) | 2,375; 2,503 | 2,236; 2,451 |
| Without delaying the verifier's stream (64a6fa0), kept for [its CPU gain](log-fan-out.md#the-cost-at-a-replica-node) | 2,268; 2,443 | 2,361; 2,361 |
| Without all five | 2,621; 2,767 | 2,580; 2,742 |
| bca7945, which also builds receipts later | 2,891; 2,873 | 2,740; 2,853 |
| Not kept: followers skip the checkpoint that comes with a batch | 2,270; 2,390 | 2,321; 2,448 |
| For scale: `GOMAXPROCS=1`, so that no handoff wakes a thread | 2,141; 2,234 | 2,086; 2,268 |

That is 18% in all. `BenchmarkLoneCommit` on another instance, alternating whole runs, showed less than its own noise: 2.37, 2.45 and 2.28 ms at the relaying node
before (ea504c9) and 2.36, 2.07 and 2.36 after (10d786d), and at its sibling 2.19, 2.46 and 2.43 against 2.46, 2.00 and 2.24. The network used 12% less CPU time in each pair.

What remains is the design: seven socket hops and a sync on two of three log nodes, against MariaDB's two hops and one sync. The three log nodes
share one disk here, and a follower's sync took 0.5 to 0.8 ms. The last row bounds what writing to sockets without any goroutine handoff could gain, at 7%.

Two larger changes were rejected without a prototype. Streaming from the log to every replica node would save one hop, but triples the log's traffic.
Announcing a submission to the siblings while it is ordered would save the acknowledgement, but their reads would wait for a whole wide-area round trip.
