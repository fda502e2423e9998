# Serving a thousand SQL connections on four cores

## Problem

At bca7945 one party on 4 cores per node held 50,000 tx/s only with a p99 of 240 ms ([end-to-end-throughput](end-to-end-throughput.md)). We had called the
profile flat. Read as time per call, it was not: finding a prepared statement in a map took 0.9 µs, and `gopark`, `bufio.Reader.fill` and `Context.Err` each took
a few hundred nanoseconds. Those are cache and TLB misses. A connection is used once in 60 ms, and its stack, buffers, session and statements were separate
objects, each on a page of its own.

Earlier prototypes had removed one link of that chain each, and gained 0 to 3%. They were judged too small one by one, which was the wrong test.

## CPU per transaction

Three builds ran on the three replica nodes of one party at 48,000 tx/s, and rotated through them in three runs, on the 32-core VM.

| Build | µs per transaction in the three runs | Mean |
|---|---|--:|
| bca7945 | 82.0; 78.1; 77.5 | 79.2 |
| A worker pool on one epoll set, pooled buffers, an array of statements, and a prefetch of the session during the socket read (600f99f) | 73.1; 72.9; 72.8 | 72.9 |
| Also 9187fbb, d81616c and db84bb7 | 71.9; 70.8; 72.1 | 71.6 |

The last row is near what this method resolves, so its three changes were not measured apart. They stop each receipt from rehashing the right edge of two Merkle trees, replace a
timer per commit with one for all, build a batch's receipts while the siblings acknowledge, and hand a transaction's memory to the next one before its commit waits.

Profile-guided optimization, tried a third time, gave 61.6 against 61.1 µs and takes 365 CPU-seconds to build. It stays off.

## Scheduling

CPU was only half of the problem. An execution trace showed all four threads running SQL for up to 35 ms, while batches waited unread in a socket. Go polls the
network only when a thread has nothing to run, and workers that wake each other always have something. So the workers now stop after a turn of 1 ms, and the next
poll restarts them (f77a4ed).

| Turn, two runs of 4 s steps | p99 ms at 62,000 tx/s | Saturated tx/s | Mean wait for the siblings, ms |
|---|---|---|---|
| Unlimited | 144; 182 | 61,205; 64,879 | 5.9; 5.6 |
| 0.3 ms | 219; 216 | 59,631; 65,993 | 4.2; 3.6 |
| 1 ms | 137; 90 | 62,705; 68,125 | 4.6; 4.2 |

A saturated node was still 15% idle, with about 10,000 context switches per second. The pool kept one woken worker in reserve. Go puts a woken goroutine in its waker's run-next
slot, and another thread sleeps before it steals from that slot: 3 µs in the source, over 50 with the kernel's timer slack. Every commit that blocked cost its thread such a
sleep. The first prototype had the same defect. Each worker now wakes its own successor (86f05df), which raised the saturated rate from 68,903, 69,374 and 62,603 to 74,304, 72,907 and 70,580 tx/s.

Restarting every ended turn at a poll instead of one (a469554) gave 73,993, 74,303 and 68,624 tx/s against 76,495, 75,894 and 72,700, and was removed. The
longer turns of the next section were in the same build, so they may own part of that loss.

## What it costs

sysbench point selects on one node with 4 cores, two runs of 2 or 3 s:

| Connections | Goroutine per connection: per second (p99 ms) | Worker pool |
|---|---|---|
| 1 | 11,448 (0.15); 10,588 (0.16) | 9,388 (0.19); 10,628 (0.21) |
| 8 | 79,389 (0.22); 75,618 (0.25) | 79,862 (0.21); 78,715 (0.22) |
| 64 | 142,455 (1.50); 134,733 (1.67) | 137,844 (0.65); 128,771 (0.77) |
| 500, beside six long queries | 25,707 (76); 20,084 (73) | 15,071 (83); 15,490 (94) |

The last row first showed a defect. With every thread computing, polls come only every 10 ms, and a turn of 1 ms left 1,158 selects per second against 13,197 on the 8-core VM. A
turn now lasts as long as the pause before it.

A lone connection pays for one more goroutine wake-up per statement. Leaving the first few connections on their own goroutines would avoid that, but then most tests would not
run the code that a busy node runs.

## The VM's first use of memory

In one profile 17% of a node's CPU went to clearing new pages, because the hypervisor backs guest memory on its first use. We first planned to touch all memory before a benchmark, and the
scheduling figures above were taken that way. Prefaulting the heap in the node ([background-work](background-work.md)) made that unnecessary for the published figures.

A new VM still starts slowly. A step from idle to 50,000 tx/s committed 20,000 and 34,000 in its first two seconds, with cores to spare. The same step on a new network in the same VM committed 49,000 at once.

[Timed polls and coroutines](origin-cost.md) were added later.

## What remains

At saturation 41% of a node's CPU is in system calls, 22% in sending replies. Two thirds of that is the client's TCP receive path, which loopback runs on the sender's core.
Without a core limit, the VM is about 80% busy at 78,000 to 88,000 tx/s, of which the load generator takes 8 cores. So the goal of 100,000 needs the generator on another machine, or the SQL spread over more parties.

The first two sustained runs of the finished code failed on a host with 61% and 7% steal time. The next two, on another instance, had 0.1% and passed. All four are published.
