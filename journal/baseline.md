# Baseline

The tag `baseline` is commit 719b1cd, the first on which `test/mainjob` passed: the `mariadb` client commits at one party,
another reads, the receipt verifies offline and no edit of it does, every verifier countersigns, and the benchmark's checks
hold across SIGKILL of every process. All SQL ran on go-mysql-server; there were no compiled plans or deferred operations.

`vinterdb dev` and `vinterdb bench --duration 10s` (3 log nodes, 3 parties, 64 connections, closed loop), one run on a 32-core VM:
**4,004 tx/s**, p99 30.1 ms, 0.25% aborts, countersignature lag p99 272 ms.

| Per transaction and node | CPU µs | Disk written B | Sent B | Received B | Peak MiB |
|---|--:|--:|--:|--:|--:|
| Log | 183 | 580 | 450 | 273 | 112 |
| Replica | 462 | 497 | 295 | 268 | 250 |
| Verifier | 207 | 528 | 9 | 268 | 200 |

## What it showed

We expected the cost per transaction to dominate. At 64 connections the cost per *batch* did: on a loaded 8-core VM a batch
held 4.4 transactions and cost each node about 0.9 ms. With one party and 768 connections, a slightly later commit (which also had a
faster signature check) put the verifier at 62 µs, and reached 8,834 tx/s with 16% aborts and a p99 of 1 s, because relative
updates of hot rows were still ordinary reads and writes. The load generator, which does almost nothing, spent 280-500 µs per
transaction: on these VMs, waking a thread and a system call cost more than our own code. That set the order of the work:
compiled plans with deferred operations, larger batches, fewer wakeups.
