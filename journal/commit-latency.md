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
