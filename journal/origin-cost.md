# The cost of a transaction at its origin

## Problem

At [full size](full-size-runs.md), a replica node of the busiest party used a core more than the others, or about 275 µs for each write and its read.
The aim was to halve that. **It fell by 30% on one node and by 9% on three, and not at all at saturation.**

*Origin cost* below is a replica node's CPU time per transaction minus its verifier's, which replays the same batches. The operating point is 4,000 tx/s with `--constraints`
and 800 connections per node, on 4 cores at a 30 ms round trip.

| µs per write and read, before, on a Xeon VM | Operating point | Saturated | Limit |
|---|--:|--:|--:|
| Go's scheduler, waking threads and polling | 105 | 7 | 5 |
| Socket calls of 3.23 statements | 42 | 25 | 21 |
| Commands | 105 | 52 | 15 |
| Other | 19 | 6 | 4 |
| Origin cost | 271 | 90 | 45 |

The limit takes 6.5 µs per statement from a bare socket loop, and the commands' time in `BenchmarkStatement`, where all code and data are in the CPU's caches. The rest of that column is a judgment.
Each request woke up to three threads: the one in the runtime's poller, the one that replaces it there, and one for the worker.

## What each change gains

The first two rows are single runs on a busy machine, so they give the ratio of the replica node's time to the verifier's.

| Change | Effect |
|---|---|
| Handlers are coroutines that park during a commit, and a timer polls every 1/16 of a request's mean parked time | From 5.6 to 4.1-4.3. Parking alone gained nothing measurable: it is what keeps commits from stalling a group |
| An idle worker sleeps until the next poll itself, while another processor is idle | From 4.3 to 4.1. The scheduler's and dispatcher's share of a profile fell from 18% to 12% |
| The generator sleeps in a raw system call | The runtime's monitor thread took 25% of the generator when it had as many threads as cores, and now takes 0.4%. With spare cores there was no gain |
| The Go client decodes only the start of a receipt | `Exec` of one row takes 40-43 µs of CPU time instead of 54-57 |

Three alternating runs of 5 s on an otherwise idle 32-core EPYC VM. The control is the same commit with the earlier dispatcher and generator.

| | Origin cost, µs | p50 ms | p99 ms | Generator, µs |
|---|---|---|---|---|
| One node: control | 265; 270; 264 | 36.4-36.6 | 39.9-40.5 | 161-174 |
| Polls at 1/16. Chosen | 191; 194; 169 | 37.1-37.6 | 43.5-44.0 | 136-144 |
| Polls at 1/8 | 174; 188; 160 | 37.9-38.4 | 46.9-47.9 | 126-148 |
| Three nodes: control | 296; 302; 293 | 37.1-37.6 | 43.3-46.9 | 116-125 |
| Polls at 1/16 | 269; 297; 245 | 38.1-38.9 | 45.6-48.9 | 106-116 |
| Polls at 1/8 | 264; 245; 224 | 38.7-39.2 | 48.4-50.2 | 100-112 |

So 0.3 of four cores cost 1 ms at the median and 3 at the p99. Only a node with about 3,000 requests per second or more pays that, and it is the one that lacks cores.
With three nodes the difference also has their acknowledgments and relaying for three times as many batches as at full size. We did not separate those.

## Saturation

The first version also polled on the timer at saturation. One party in a closed loop then left an eighth of its cores idle, because commits now resume within time slices and a short queue got one worker.

| Closed loop of 3,000 connections, thousand tx/s | First instance | Second instance |
|---|---|---|
| Control | 46.0; 57.1; 58.4 | 47.2; 54.4; 59.1 |
| Timed polls | 46.4; 50.1; 48.7 | |
| Also starting several workers at once ("Start a saturated node's SQL workers together") | | 50.4; 53.2; 55.2 |
| Also time slices of 2.5 ms | | 51.0; 57.9; 53.3 |
| Parking without timed polls | | 53.4; 59.7; 57.2 |

The timer is now off while requests wait for longer than its interval anyway.

## Tried without gain

| Attempt | Result |
|---|---|
| An idle worker blocks in `epoll_pwait` for single requests ("Let an idle SQL worker wait for the next request on its own thread") | Within the noise at 320 and 1,000 tx/s, and with sysbench. [A finer comparison](application-sql.md#workers-that-block-for-the-next-request) later found a gain |
| All handlers of a poll read, then all execute, then all write, to reuse cached code ("Try running the reads, handlers and writes of a poll in phases") | 205 and 211 µs against 221 and 220, with the verifiers differing as much. 7% more at saturation |
| Huge pages for the executable | Not built: the kernel already mapped 14 of its 17 MiB of code that way |
| Specialized statements, arenas, fewer checks at the origin | Not built; see below |

## What stands in the way

Commands take four times as long as in a hot loop, and their profile is flat. Of a node's time at the operating point, sockets are 15% and commands 34%. The commands' largest parts are
submitting and waiting (3.7%), reading rows by key (2.7%), encoding the body (1.3%), parent rows (1.3%), unique keys (0.9%), the receipt (0.8%), and the idempotency key's lookup, fingerprint and record (0.8% each).
All allocation of the node is 3.8%. Dropping every constraint check at the origin would save 2.8%, and move their errors to `COMMIT`. Halving needs fewer round trips per transaction, which is the application's choice.

## Refusals

A refusal takes about 20 µs, of which 12 are socket calls, against 85 for a transaction. So refusing twice the capacity cannot leave 90% of it.
`scripts/overload.py` on a heavily loaded machine committed 16% and 38% of the capacity, and 64% and 73% with `--throttle`, where the client refuses the excess as the Go client does. The p99 was 256 to 639 ms.

## The closed loop before and after

One party with `--constraints`, in three alternating runs against release 0.4.0 each, on different instances:

| Build | tx/s | Release 0.4.0 | Ratio of the medians |
|---|--:|--:|--:|
| d03d6a3f, before these changes | 51,062; 57,677; 60,456 | 34,934; 39,995; 42,852 | 1.44 |
| With them, at 1 to 14% steal time | 44,095; 47,451; 57,748 | 37,035; 42,738; 37,681 | 1.26 |
| 431c67f0, also with confidential columns, bases and cheaper replay | 50,127; 52,697; 53,473 | 31,517; 41,994; 38,347 | 1.37 |

So the throughput at saturation has not improved, and may have fallen by a few percent. No run compared the first and the last build directly.
