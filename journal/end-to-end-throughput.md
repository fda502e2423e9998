# What limits end-to-end throughput

Setup: a 32-core VM, three log nodes, one party with each node pinned to four cores, `trade` with receipts, 100,000 loaded
rows. The party's three replicas execute all SQL and each replays everything. Runs lasted 8 to 10 s unless noted. The same
build gave 38,000 to 55,000 tx/s on different instances of the VM and drifted by 10% within minutes on one, so only
alternating runs on one instance are compared, and a gain below about 8% is not resolved.

## Finding the queue

A commit took 35 to 50 ms while a read took 1 ms. The guess was the log's fsync. Timestamps along the path, in
milliseconds after the leader built the batch, at 27,000 tx/s on a slow instance:

| Read from the ledger | Apply starts | Applied | Siblings have applied |
|--:|--:|--:|--:|
| 12 | 22 | 25 | 40 |

A synced write took 0.7 ms. The goroutine that applies batches was busy for 2.7 of every 3.5 ms, and a commit waits for the
slowest of the three replicas. Raising the connections from 1,536 to 4,096 only lengthened that queue. An execution trace
showed that goroutine blocked for 185 ms per second, 157 of them waiting for its workers, which share run queues with the
SQL connections.

## Changes

| Change | Without, tx/s | With, tx/s | Decision |
|---|--:|--:|---|
| Wait for a batch's tasks instead of its workers (1f41f08) | 47,800 and 43,900 | 55,400 and 51,100 | Kept |
| Raw system calls on SQL sockets (dbe7b88) | 48,300, 47,800 and 43,900 | 48,300, 48,100 and 52,600 | Removed: no gain in two of three pairs |
| Spinning before blocking on the in-memory index's lock | 48,300, 38,400 and 43,500 | 48,800, 42,600 and 43,100 | Not kept |
| Profile-guided optimization | 38,400 and 43,500 | 42,200 and 44,100 | Not kept: it recompiles every dependency, 380 CPU-seconds |
| 10 ms between batches instead of 3 | 48,800 | 45,800 | Not kept |
| Transparent huge pages set to `always` | 45,800 pinned, 56,200 unpinned | 47,200, 62,700 | One pair each. A host setting, so no code |
| `GOMAXPROCS=8` for unpinned nodes that share the machine | 42,900 | 51,900 | One pair. Matters only on a shared host |

## The state at a63245f

A replica spends 67 to 87 µs per transaction: 62% in SQL connections, of which 22 points are socket system calls, 20% in
replay, and the rest in relay, ledger and index writes and the scheduler. Besides system calls and `memmove` no function
exceeds 2.5%.

An open loop at 50,000 tx/s for 25 s on a fast instance with huge pages kept the rate, but with a p99 of 297 ms: at 85% CPU
every dip leaves a backlog. A slow instance did not hold 40,000.

Unpinned, the best run was 62,700 tx/s, with `GOMAXPROCS=8`, huge pages, spinning and 10 ms batches. More cores do not help,
because applying a batch takes 11 to 21 µs of wall time per transaction. The next steps are to overlap one batch's index
writes with the next batch's validation, and to batch socket system calls across connections. With SQL spread over 40
parties, most of the 62% leaves each replica.

## The roofline of this topology

Four cores allow 80 µs per transaction at 50,000 tx/s. A node runs a third of the SQL, which is 1.2 round trips per transaction of the
network. Their system calls alone take 19 µs on these VMs, because a loopback write also runs the receiver's TCP code. Replay adds 15 to 20.
So even free SQL would end near 110,000 tx/s, and the measured SQL above the socket takes about 20 µs.

## Memory

The first guess was the garbage collector. Turning it off below 2 GiB made things worse: 39,100 and 44,600 tx/s against 48,000 and 50,300.
`perf` showed why. Clearing newly touched pages took 8% of a node, and trivial functions such as a map lookup or `gopark` took 1% each, which
means cache and TLB misses. These VMs use huge pages only on request, and Go makes none.

Goodput at twice the target rate, and the p99 at the target rate, in three alternating rounds of 7 s steps:

| Heap | tx/s | p99 ms at 50,000 tx/s |
|---|---|---|
| 4 KiB pages | 43,505; 52,827; 46,089 | 2,785; 134; 1,647 |
| Huge pages (89e24cc) | 54,936; 60,305; 53,580 | 96; 82; 166 |
| Also `GOGC=200` (6b4a26e) | 56,963; 61,424; 56,822 | 72; 69; 96 |

The second change costs 40% more memory until the memory limit applies. The first had a defect that only the peak memory figure showed: `make`
sometimes cleared the whole 2 GiB that it was only meant to map (fda7b85).

## Measuring small changes

Alternating runs cannot resolve 2%. Enabling a change on one replica node can, because its siblings carry the same load at the same moment. Each
cell is that node's CPU per transaction against the mean of the other two, at 45,000 tx/s. Without a change the three nodes differed by up to 3%,
mostly because the first one relays, so only a row's mean counts. The prototypes are in 1fe807e.

| Change | Node 1 | Node 2 | Node 3 | Mean |
|---|--:|--:|--:|--:|
| A worker pool on its own epoll set: warm stacks, raw system calls, no failed reads | -1.4% | -2.9% | -4.4% | -2.9% |
| Building a batch's receipts while its siblings acknowledge | -2.4% | -1.2% | -1.5% | -1.7% |
| An array in front of the map of prepared statements | +0.7% | -1.2% | +1.2% | +0.2% |

The estimate for the pool was 8%. On all three nodes it gave 1 to 5% more throughput, which does not pay for a second socket implementation with its
own close and TLS handling. None of the three was kept.

## Settings

Closed loop with 3,000 connections, three rounds of 7 s. Every row but the first uses CUBIC.

| Setting | tx/s |
|---|---|
| Pinned, BBR, the VM's default | 53,909; 63,303; 64,208 |
| Pinned | 60,725; 65,499; 64,626 |
| Pinned, `GOMAXPROCS=6` | 62,715; 63,732; 63,181 |
| Pinned, 6,000 connections | 61,448; 64,494; 65,064 |
| Unpinned, `GOMAXPROCS=32` | 60,322; 66,073; 68,076 |
| Unpinned, `GOMAXPROCS=8`, now what `dev` chooses (fa1f279) | 76,920; 81,452; 81,196 |

A second try of profile-guided optimization, on an instance with 23% steal time, gave 41,970, 38,881 and 39,898 tx/s against 40,674, 40,186 and 37,864, and
3% less CPU per transaction. It stays off.

## Long runs

Short runs overstate the capacity: the state still fits the caches, and nothing compacts. All runs are pinned, at 50,000 tx/s.

| Code | Seconds | `cache_mib` | Steal time | Result |
|---|--:|--:|--:|---|
| fda7b85 | 240 | 256 | 20% | 23,300 tx/s in the first minute; p99 424 ms in the last |
| Paced compactions, `GOGC=100` | 80 | 256 | 0.1% | p99 208 and 255 ms by half |
| The same with `GOGC=300` | 80 | 256 | 0.1% | 81 and 171 ms |
| The same with `GOGC=100` | 80 | 4,096 | 0% | 76 and 90 ms |
| 6b4a26e | 400 | 4,096 | 13% | 44,577 tx/s |
| b23fcd2 | 520 | 4,096 | 0.1% | 49,992 tx/s, p99 240 ms |
| 86affe5 | 150 | 4,096 | 6% | 45,670 tx/s |

Steal time is relative to the CPU time used. Some of the worst seconds fell on multiples of 2^20 transactions, when all three nodes sorted a run of the
transaction hash index at once. That sort is now 3.5 times as fast and half as long (5ce6249); its effect on the p99 was not measured alone.

What remains is headroom. The nodes use 83% of their cores, a commit waits for the slowest of three, and the saturated throughput moves between 48,000 and 56,000 from one second
to the next. A collection of a 1.5 GiB live heap takes 270 ms of CPU within 130 ms, every 20 s on each node. With eight threads and no pinning the same
520 s have a p99 of 47 ms, on 4.6 cores per replica node.

[connection-dispatch](connection-dispatch.md) and [background-work](background-work.md) describe how that headroom was found.
