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

## A second round

At [50,000 tx/s](full-size-runs.md#with-slow-nodes-judged-against-their-siblings), two nodes of the busiest party saturated when the third was slow. The aim was a third less CPU time per transaction of a node's own clients. **It fell by 7% at half load and by 10% at saturation.**

One replica node ran on 4 cores with TLS, 50 ms from the log, beside `consortiumbench submit --rate 40000 --constraints --rules`. Its clients were `bench --production`. *Origin cost* is here the node's additional CPU time per write and read, including their replay.
Four such networks ran side by side on a quiet 32-core EPYC VM, and the builds rotated through them. The same load costs 220 to 260 µs on a Xeon VM with four cores, and 180 with two.

| Per write and read, after the first change below | Count | µs on EPYC, under `perf` |
|---|--:|--:|
| Round trips, each one `recvfrom`, one `sendto` and two TLS records | 2.73, before 3.23 | |
| `sendto`, which on loopback includes the client's receive path | | 53 |
| `recvfrom` | | 20 |
| TLS | | 18 |
| Dispatch | | 21 |
| Commands | | 170 |
| Of those: reading rows; opening and sealing confidential values; allocating; the receipt | About 40 allocations, 6.5 KB in all | 13; 13 and 4; 11; 4 |
| Commits that blocked a worker although they could park | 0.26, on the Xeon | |

| Origin cost, µs, in four or five rotations | Open loop | Saturated | tx/s when saturated |
|---|---|---|---|
| ce21cceb, at 6,250 tx/s | 303; 313; 288; 300 | 311; 274; 279; 273 | 8,347; 10,430; 8,887; 10,122 |
| [`COMMIT` as a hint](transaction-hints.md#commit-as-a-third-hint) | 292; 293; 269; 286 | 266; 250; 263; 242 | 9,802; 11,311; 9,152; 11,370 |
| ce21cceb on another instance, at 5,000 tx/s | 379; 244; 296; 243; 273 | | |
| The hint, the prefetch and the commit timer | 359; 227; 248; 241; 259 | | |
| Also timed polls up to a wait of four intervals, which were removed | 343; 211; 250; 234; 240 | | |

| Change | Its own effect |
|---|---|
| The hint | 6% in the open loop, and 10% when saturated |
| Prefetching a connection's TLS state, and its stack after a commit | 2%: 267 and 264 against 271 and 270 µs, for connections of one process that took different variants. Nothing on the Xeon |
| The timer for slow commits had signaled all that were pending, every 200 ms. Each then blocked a worker on a channel | Not resolved apart from the hint. It affects more commits as their latency grows: all of them at 200 ms |

| Tried without enough gain | Result |
|---|---|
| `TCP_QUICKACK` off after a long commit, when Linux has left its mode of delayed ACKs ("Try prefetching a connection's TLS state, and delaying its ACKs after a commit") | `recvfrom` takes 8 µs less and `sendto` 5.5 more |
| A worker extends its time slice while no other goroutine is runnable. We had blamed the ends of slices for a saturated node's idle time | 3.73, 3.78, 3.45 and 3.67 cores against 3.72, 3.65, 3.35 and 3.68, and no more transactions |
| Timed polls continue while requests wait for up to four intervals, because serving one poll takes most of one on these cores ("Keep polling on the timer while requests wait for up to four intervals") | 4% less at half load. But one party in a closed loop committed 53,547, 53,773 and 55,538 tx/s against 55,064, 54,828 and 56,864, and capacity matters more |
| The polling worker always keeps its processor | 343; 217; 251; 216; 250 µs against the table's last row |
| Polls every 2 ms | 241 against 242 µs. On the Xeon, forced intervals of 0, 1, 2 and 4 ms gave SQL 1.21, 0.98, 0.95 and 0.89 times replay's CPU time |

**A fresh VM doubles the cost.** An instance's first run took 480 µs under `perf` and its second 260 without. Another's first took 359 and its later ones 227 to 259. The node then spends 0.34 cores on the first use of heap pages, and 0.15 on that of the page cache.

The rest is flat: no function of the commands has 3% of them, and they take four times as long as with warm caches. A cache of recent payloads, fewer allocations, strong pointers to plans and skipping a second read of TLS would each save 1 to 2%, by the profile, and were not built.
