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

## Connection counts, against the peers

Single runs of 4-5 s on 26-28 cores of a 32-core VM, beside another job, in tx/s. † marks a second sweep. They chose the connection counts in
`docs/reference/performance.md`.

| Workload | System | 3† | 6† | 12† | 24 | 48† | 96 | 192† | 384 | 1,536 | 3,072† |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `trade` | VinterDB | | | | 3,184 | | 9,504 | | 26,557 | 45,088; 38,725† | 38,492 |
| | Galera | | | 5,226 | 8,084 | 5,905 | 4,840 | | 4,075 | 3,333 | |
| | MariaDB | | | | 14,517 | | 32,353 | 36,262 | 30,426 | 5,523 | |
| `hot-prices` | VinterDB | | | | 3,677 | | 11,179 | | 35,468 | 82,144 | 109,726 |
| | Galera | 3,672 | 3,383 | 1,837 | 1,053 | | 1,071 | | 1,073 | 315 | |
| | MariaDB | | | | 20,842 | 33,102 | 41,995 | 17,408 | 7,719 | 1,222 | |
| `oltp_write_only` | VinterDB | | | | 2,863 | | 8,343 | 13,258 | 14,365; 13,353† | 7,602 | |
| | Galera | | | 3,811 | 6,100 | 5,884 | 5,444 | | 4,686 | 3,524 | |
| | MariaDB | | | | 11,777 | 20,878 | 27,735 | 16,375 | 10,290 | 4,974 | |
| `oltp_read_write` | VinterDB | | | | 1,498 | 2,156 | 2,675; 2,784† | 2,592 | 1,255 | 706 | |
| | Galera | | | | 2,803 | 3,988 | 4,014 | 3,203 | 3,252 | 1,243 | |
| | MariaDB | | 1,222 | 2,159 | 2,885 | 1,547 | 621 | | 140 | 45 | |

With 24 connections a commit takes 6.5-8 ms, although a lone one takes 2.2 ms. The 3 ms batch gap and 2 ms submission interval, which pay off at
high rates, are the likely cause, and through hot keys they also bound both sysbench workloads. Scaling them with the load is untried.
