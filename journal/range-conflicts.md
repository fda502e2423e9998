# Serializable range reads on hot keys

sysbench's `oltp_read_write` gave 0.61 times Galera's throughput with 51% aborts. The target is twice Galera, about
9,200 tx/s on the 32-core VM. A transaction makes ten point reads and four range reads of 100 rows, then writes three rows.
With Pareto keys (h = 0.3) on four tables of 100,000 rows, key 1 gets 3.3% of the accesses and keys 1-100 get 12.9%.
Galera certifies only writes, and aborts 5%.

## Which reads abort

The 5,284 aborts of one run with 96 connections, from `ledger.transactions`. No write was the cause, and every statement already
ran on the fast path.

| Conflicting key | 1-9 | 10-99 | 100-999 | Above |
|---|--:|--:|--:|--:|
| Range read | 489 | 1,584 | 1,035 | 522 |
| Point read | 1,506 | 100 | 29 | 19 |

These are true conflicts: every write gives the column a new value. Validating by value, or recording DELETE and INSERT
of one key as an update, would save none. Serializing the reader before the writer is not allowed, because a query at
the height between the two would then see a state that no serial order has.

## The bound

An attempt aborts if one of the n = throughput × W commits between its snapshot and its position writes what it read. Each commit writes a given
column of a given table 0.5 times. With p(i) the probability of key i and m(i) that of keys i to i + 99:

    P(commit) = (Σ p(i) exp(-n p(i) / 2))^10 × (Σ p(i) exp(-n m(i) / 2))^4

| Committed tx/s | W, ms | Aborts | Attempts per second |
|--:|--:|--:|--:|
| 3,200 | 8.75 | 49% | 6,200 |
| 9,200 | 5 | 61% | 23,500 |
| 9,200 | 2 | 38% | 14,800 |
| 9,200 | 1 | 23% | 12,000 |

The first row matches a measurement: 3,214 tx/s with 50% aborts at a mean commit latency of 8.2 ms.

The first guess was that latency limits the throughput. CPU does. At 96 connections the VM is 80% busy, and **sysbench itself
takes 1.0 ms per attempt**, 60% of it in the kernel. The replica nodes take 2.7 ms, and the log and the verifier 0.4 ms. Even with W = 2 ms, the
target needs 15 cores for sysbench, which leaves 1.1 ms per attempt for all nodes. Their socket calls and the Go scheduler alone take that.

| Share of a replica node's CPU | |
|---|--:|
| System calls, mostly socket writes | 24% |
| Reading the 400 rows of the ranges, mostly CPU cache misses | 23% |
| Go scheduler | 17% |
| Decoding, sorting and sending those rows | 7% |
| Point reads and writes | 7% |

## sysbench's JIT compiler

With 384 connections the rate fell to 1,550 tx/s while half of the cores were idle, and `oltp_write_only` halved from 384 to 768 connections without any aborts.
We suspected the lease queues, but neither workload takes a lease. The cause is in the client. Its profile is led by spin locks in the kernel and by libgcc's `_Unwind_Find_FDE`.
Our reading is that each thread compiles its own traces, and that LuaJIT aborts a trace by unwinding, for which libgcc takes one process-wide mutex.
`jit.off()` at the top of the script removes the collapse, and `scripts/compare.py` now uses it for every system.

| `oltp_write_only`, one server on the 32-core VM | 384 connections | 768 | 1,536 |
|---|---|---|---|
| With the compiler: tx/s, p99 ms | 11,620, 303 | 7,487, 1,771 | |
| Without it | 17,954, 38 | 21,595, 61 | 21,230, 117 |

It does not raise the best rate of `oltp_read_write`. At 1089cb4, 64, 128 and 256 connections gave 3,515, 3,508 and 3,107 tx/s with 42%, 54% and 63% aborts, beside Galera's 4,532.
So 26% more attempts per second gave no more commits, and cheaper attempts help only as far as they shorten W.

The script also ran VinterDB with the 256 MiB cache of `vinterdb dev`, beside 2 GiB buffer pools. After half a million write transactions had scattered the rows, reading
blocks from files took a fifth of the nodes' CPU. The sizes are now equal. On new tables that changes nothing: 3,296 and 3,243 tx/s in 6 s.

## Scheduling at the origin

These options were simulated with a throwaway program and not built. It modeled three nodes, sysbench's keys, 0.25 ms per statement, 2 ms to order and 3 ms to
apply a commit, and no CPU limit. With 48 connections it gave 2,824 tx/s and 41% aborts, against a measured 2,847 and 38%. Statements per commit stand for the CPU cost.

| 96 connections | tx/s | Aborts | Statements per commit |
|---|--:|--:|--:|
| As built | 4,583 | 52% | 41.9 |
| A transaction that must abort fails at its first write (88 connections) | 4,713 | 53% | 41.2 |
| A commit waits up to 4 ms for the node's readers of its rows | 4,623 | 51% | 40.7 |
| A read waits up to 10 ms for the node's pending commits | 4,688 | 46% | 37.4 |
| Both waits | 4,835 | 44% | 35.8 |
| Both waits, if one node knew all transactions | 5,102 | 27% | 27.4 |

Both waits save 15% where a node sees a third of the writers. Among 40 parties it sees about 1%, and a wait costs a 30 ms round trip, so they would
serve only this benchmark. Failing early would also keep such aborts out of the ledger. Locks are no answer either:
single-node MariaDB at SERIALIZABLE, which has them and commits in under 1 ms, reached 2,978 tx/s.

## What was changed

| Change | Gain |
|---|---|
| Pooled sort buffers ([scans](scans.md)), refresh after long ranges, and a batch gap that scales with load; measured only together (a63245f to cd656b1) | 2,566, 2,974 and 3,007 to 3,178, 3,214 and 3,344 tx/s; aborts from 52% to 49% |
| Prefetching in scans (ad0001c) | 2,983 and 2,800 to 3,413 and 3,264 tx/s |
| `GOMAXPROCS=10` for the nodes, which share the VM. Not adopted | 2,032-2,613 to 2,792-3,262 tx/s on a noisy instance, but 5% less on `trade` |

One range of 100 rows used to end snapshot refresh, because rescanning it cost too much. Refresh now reads the few versions that the table has gained
instead (052de7f), so later ranges start from a newer height.

The result at 72e0ccb is 0.77 times Galera with 43% aborts, and 1.29 times with uniform keys.

At a05a6a1 it is 0.71, on an instance that was faster for both. In a profile at 0ec2aa1, 6,500 attempts per second kept 61% of the VM busy. Socket calls took 25% of a replica node, range reads 21% and the scheduler 11%.
Neither 4 threads per node nor pinning helped: 3,522 and 3,590 tx/s against 3,733. What could close the gap is an isolation level that does not validate reads, which would give up the promise of serializability.
