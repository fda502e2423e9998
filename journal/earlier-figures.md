# Figures of releases 0.3.0 and 0.4.0

The figures before format version 4. Unless a section names another release, it was measured during the development of 0.3.0. [Performance](../docs/reference/performance.md) defines the machines and terms.

## Forty parties

| | |
|---|---|
| Nodes | One VM for each of 165 nodes, with default settings and the heap limit of a 16 GiB machine. Five log nodes have 8 cores each. Each party has a verifier and three replica nodes, each pinned to 4 cores |
| Round trips | The test network's minimum of about 4 ms between the log's three sites. Eight parties each are 20, 25, 30, 35 and 40 ms from the log; the busiest is at 30. The five groups are 25-40 ms apart, with no added delay inside a group |
| Load | `trade` over 10,000 TLS connections, from a [`bench --worker`](../docs/reference/benchmark.md#load-from-several-machines) on a fifth core of each replica node's VM, or on four more at the busiest party. 50,000 rows are loaded; 180 s at 50,000 tx/s add 9 million transactions |
| Hosts | Shared with other tenants. Of 195 VMs, the 29 that did worst in a replay test were left unused, and the fastest went to the log and the busiest party. Three more were replaced for their steal time after a first run. Traffic passes through tunnels that use the VMs' cores |

| Run | Offered tx/s | Seconds | Committed | p50 ms | p99 ms | p99.9 ms | Lag p99 ms | p99 ms by party: lowest, median, highest | busiest | CPU µs per transaction: log, replica, verifier |
|---|--:|--:|--:|--:|--:|--:|--:|---|--:|---|
| A | 50,000 | 180 | 49,979 | 70 | **165** | 262 | 401 | 131, 151, 203 | 193 | 29, 35, 28 |
| B | 50,000 | 180 | 50,018 | 60 | **171** | 371 | 381 | 65, 104, 1,450 | 264 | 31, 39, 29 |
| C | 35,000 | 180 | 34,987 | 67 | **121** | 215 | 410 | 83, 100, 274 | 97 | 39, 42, 32 |

**The network commits 50,000 tx/s, but no run of three minutes meets the p99 target of 100 ms.** No transaction timed out, and aborts stayed under 0.1%.
The median is 30 to 40 ms beyond the round trip; the target is 15. B continued on A's nodes, with the leadership moved to a faster VM and with pruning, because the disks were nearly full.
The first run had steps of 15 s, with a p99 of 82, 89 and 101 ms at 30,000, 40,000 and 50,000 tx/s. It lacked one verifier, so its checks failed.

| Stage, from `vinterdb_commit_stage_seconds`: mean / p99 ms | A | B | C |
|---|---|---|---|
| `queue`: wait for the node's submission | 3.5 / 11 | 3.5 / 11 | 2.3 / 8 |
| `order`: round trip of about 30 ms, log and relay | 58.7 / 128 | 43.3 / 91 | 57.1 / 91 |
| Of that, `replicate` between log nodes | 10.9 / 45 | 5.5 / 16 | 12.6 / 32 |
| `replay` | 3.9 / 23 | 3.2 / 23 | 2.5 / 11 |
| `siblings` | 4.2 / 23 | 4.6 / 23 | 3.4 / 23 |

Three causes set the p99, of which two belong to the test machines. Dedicated machines have not been measured.

- **The leader's tunnel appears saturated.** At 50,000 tx/s one of the VM's own processes used a whole core. In the run with constraints, a TCP handshake between the leader and a follower took 8-12 ms at the median and 17-41 ms at the p99.
- **Steal time.** In B, outside the busiest party, the median generator's p99 was 86 ms on the 68 replica VMs with under 0.1 cores stolen, 103 ms on the 43 with up to 0.5, and 148 ms on the other 6.
- **The busiest party has little headroom.** Its nodes use about three of their four cores on such VMs, so each sync point and garbage collection leaves a backlog ([traces](commit-path.md#three-runs-on-14-vms)).

| Mean per node in A | Log node | Replica node | Verifier |
|---|--:|--:|--:|
| Disk bytes written per transaction | 297 | 613 | 707 |
| Network bytes sent per transaction | 2,499 | 375 | 3 |
| Peak memory, MiB | 409 | 4,196 | 3,550 |

**`trade --constraints` overloads the slowest nodes at 50,000 tx/s.** In a run of 70 s, the generators' progress lines show about 48,600 tx/s. The median generator's p99 was 109-198 ms,
while 5 to 14 of the 120 were above a second, in the end also the busiest party's. The run was stopped before its checks. Lower rates were not measured.

### Faults

One run of 110 s at 50,000 tx/s had four faults and lost nothing: all checks passed. Of 5.5 million transactions, 774 had an unknown outcome and none timed out.
The longest time without a commit was 0.64 s at the median generator, and **1.3 to 1.6 s at three of the 120**; the target is 1 s.
Between faults, the p99 of a second was 72-203 ms at the median generator and 88-301 ms at the busiest party's worst. "Back" means within those ranges, **not within 100 ms**.

| Fault | Result |
|---|---|
| The log leader loses power | The p99 reached 0.9 s, and was back after 2 s |
| The log leader runs at a tenth of its speed | It handed over after 0.9 s. The p99 reached 0.7 s, and was back after 3 s |
| A replica node of the busiest party loses power for 7 s | That party's p99 was back after 2 s, apart from the commits with an unknown outcome |
| Another one runs at a tenth of its speed for 14 s | Its clients moved to the siblings. The p99 reached 2.6 s, again apart from those commits, and was back after 7 s |

## Cost of the corrections

One party in a closed loop, with the [commands below](#one-party) and then with `--constraints`, on the 32-core VM. Each range covers three runs of 7 s that alternated between the releases.

| `trade` | Release | Committed tx/s | Median | p99 ms |
|---|---|--:|--:|--:|
| Plain | 0.4.0 | 37,561-53,383 | 43,076 | 117-173 |
| | 0.3.0 | 44,357-56,658 | 47,348 | 125-148 |
| With constraints | 0.4.0 | 24,155-29,358 | 26,890 | 216-283 |
| | 0.3.0 | 24,890-33,295 | 32,760 | 185-243 |

The host was busy: the virtual CPUs waited for a fifth to a half as long as they ran. So compare these rates only with each other.

## One party

Three log nodes and one party without network delay, on the 32-core VM. Each range covers three runs of 7 s, alternating with release 0.2.0, with under 2% steal time.

```sh
vinterdb dev --parties 1 --cores-per-node 4 --cache-mib 4096
taskset -c 0-15 vinterdb bench --connections 3000 --duration 7s --receipt-sample 2000 --rate 50000   # then without --rate
```

| `trade` | Release | Committed tx/s | p50 ms | p99 ms | CPU µs per transaction: log | replica | verifier |
|---|---|--:|--:|--:|--:|--:|--:|
| At 50,000 tx/s | 0.3.0 | 49,943-50,039 | 19-23 | 59-76 | 12-13 | 66-69 | 16-17 |
| | 0.2.0 | 50,010-50,349 | 22-43 | 63-152 | 8-9 | 60-66 | 15-21 |
| Closed loop | 0.3.0 | 51,811-58,845 | 37-40 | 100-117 | 11-13 | 64-71 | 16-20 |
| | 0.2.0 | 54,783-67,769 | 36-44 | 80-103 | 7-10 | 52-65 | 14-21 |

At 50,000 tx/s, the median p99 is 67 ms against 70. **The median peak is 13% below release 0.2.0's**, and a replica node then uses a fifth more CPU time per transaction.
Aborts were 0.2%, and the lag's p99 0.3 s. The [journal](release-comparison.md) has each run.

A long run of this setup has **not been measured on release 0.3.0**. [Release 0.2.0](version-1-figures.md#main-job) sustained 50,000 tx/s for 520 s at a p99 of 38-56 ms, but had a p99 of 7-10 s with 7-61% steal time.

## Beside MariaDB and Galera

| Median µs on one connection, on an 8-core VM | VinterDB | MariaDB |
|---|--:|--:|
| Commit of a write | 2,126-2,908 | 199-689 |
| Django's connection | 799 | 702 |
| Ping, `SET autocommit`, `BEGIN`, `ROLLBACK` | 128-153 | 87-108 |
| `INSERT` or `UPDATE` in a transaction | 118-224 | 96-235 |
| A row by its key | 162-255 | 147-368 |
| A sorted page of a category's 100 products | 374-570 | 543-783 |
| Their count | 306-352 | 557-839 |

**`trade` reaches 1.95 times MariaDB's throughput at six times its p99**, and 7.7 times that of a three-node Galera cluster at REPEATABLE READ. These are the runs of
`compare.py --workloads trade --seconds 6 --rounds 2` on 24 cores of the 32-core VM, with 1% steal time. The [proof benchmark](#proofs-and-forks) used the other eight.

| System | Connections | tx/s | p99 ms | Aborts |
|---|--:|--:|--:|--:|
| VinterDB | 3,072 | 65,402; 64,858 | 84; 85 | 0.2% |
| Galera | 24 | 8,226; 8,648 | 7; 6 | 0.7% |
| MariaDB | 192 | 33,172; 33,585 | 14; 15 | 0.1% |

## Single statements

Each range covers three runs on the 32-core VM with under 1% steal time. These two benchmarks ran at once on 16 and 8 pinned cores, beside the [proof benchmark](#proofs-and-forks).

`go test ./test/replica -run '^$' -bench LoneCommit -benchtime 2s` times single-row inserts with receipts, from one connection to an otherwise idle network.

| Inserts | p50 ms | p99 ms |
|---|--:|--:|
| Back to back, at the relaying node | 2.1-2.2 | 4.2-6.0 |
| Back to back, at its sibling | 2.2-2.3 | 4.4-5.7 |
| 20 ms apart | 2.9-3.3 | 5.0-6.8 |
| With a 30 ms round trip to the log | 34 | 35-40 |

`go test ./internal/sql/engine -run '^$' -bench Origin -cpu 1 -benchtime 50000x` measures the origin's CPU time, without submission, replay and receipts.
**An `UPDATE` sent as text misses the target of 20 µs per statement.** Two other statements missed it in one run of three.

| CPU µs | Prepared | Text |
|---|--:|--:|
| Point `SELECT` | 14.1-20.3 | 16.4-19.5 |
| Guarded `UPDATE` | 17.2-21.6 | **20.2-25.4** |
| `INSERT` | 14.9-16.9 | 18.0-19.1 |
| Those three between `BEGIN` and `COMMIT` | 89-94 | 94-101 |

## Contended rows

`scripts/contention.py` on the 32-core VM: 8 parties with one replica node each and a 30 ms round trip. [Contended rows](../docs/guide/contention.md) describes the scheduling.
The first figure of a cell is from 8 s on a quiet instance, and the second from 10 s with 7-8% steal time.
An uncontended commit has a median of 35-38 ms and, beside the one-price scenarios, a p99 of 41-43 ms in the first run and 56-64 ms in the second.

| Scenario | Operation | Commits/s | Aborts | p99 ms |
|---|---|--:|--:|--:|
| `read`: one price, set 100 times a second | Read it and insert an order | 100; 98 | 0%; 0.3% | 84; 99 |
| | Set it | 95; 105 | 0% | 102; 117 |
| `lookup`: the same price | `INSERT ... SELECT` | 106; 101 | 0% | 41; 53 |
| `update`: one row | Plain SELECT, then UPDATE | 16; 16 | 0% | 268; 291 |
| `overload`: the same by 96 clients | The parties' commit counts differ by 1 | 25; 23 | **9.5%; 7.5%** | 6,291; 7,635 |
| `tpcc`: 8 warehouses, 300 customers per district | Writing transactions | 2,339; 1,974 | 0.4%; 0.5% | 733; 901 |
| `tpcc-spread`: one warehouse on one party's three nodes | Writing transactions | 310; 263 | 2.7%; 2.6% | 770; 889 |
| `mixed`: Zipf prices beside `trade` at 20,000 tx/s | Read a price and insert an order | 105 | 7% | 138 |
| | Plain SELECT, then UPDATE | 15 | 21% | 244 |
| | Set a price | 1,003 | 0% | 110 |
| | Make an offer | 4,003 | 0% | 61 |

Writing transactions are 92% of `tpcc`. So a warehouse reaches 318 tx/s on one node and 337 on three, against a target of 300. **With steal time it misses that, at 268 and 286.**

The aborts of `overload` are the clients' first attempts, before the row is marked: the ledger of a whole run on an 8-core VM had 95, all at its start. The benchmark counts them if their transaction ends after the warm-up.
In one further run each of `trade` and `mixed`, an offer had a p99 of 74 ms with and without the readers of hot prices, and that of a price update rose from 59 to 118 ms.

The same scenarios for one price, for 15 s each on [forty parties](#forty-parties), with an earlier build of release 0.3.0. An uncontended commit has a median of 47-50 ms.

| Scenario | Aborts | Result |
|---|--:|---|
| `read` | 0.2% | p99 of 143 ms for readers and **182 ms** for writers; the target is 3.5 times that median |
| `lookup` | 0% | p99 of 72 ms, equal to that of uncontended commits |
| `update`, 10 times a second | 0% | p99 of 200 ms |
| `overload` | **5.4%** | 19.7 commits/s, 7 or 8 for each party, after about 6 s each. Other rows have a p99 of 91 ms |

## Reports

`go test ./test/reports -v -rows 1000000 -dsn DSN -reference DSN` runs the 22 query forms of TPC-H on a million line items, and reports on a million invoices. The data is not dbgen's.
A replica node and MySQL 8.4.2 were pinned to the same 4 cores of an otherwise idle 32-core VM, each with a 1 GiB cache. A scan uses three of those cores, and MySQL one. All results were equal.
Times are in milliseconds: for TPC-H the median of three runs, each the best of three executions, and otherwise the best of two executions.

| Query | VinterDB | MySQL | Query | VinterDB | MySQL | Report | VinterDB | MySQL |
|---|--:|--:|---|--:|--:|---|--:|--:|
| Q1 | 407 | 1,811 | Q12 | 284 | 415 | `unsettled_invoices` | 799 | 3,063 |
| Q2 | 13 | 19 | Q13 | 141 | 698 | `invoice_number_gaps` | 1,240 | 3,415 |
| Q3 | 126 | 280 | Q14 | 190 | 305 | `buyers_from_a_whole_region` | 283 | 2,304 |
| Q4 | 77 | 104 | Q15 | 209 | 2,909 | `newest_invoices` | 0.34 | 0.33 |
| Q5 | 78 | 229 | Q16 | 50 | 60 | `payment_with_view` | 0.33 | 0.58 |
| Q6 | 197 | 276 | Q17 | 11 | 64 | `payment_with_grouped_view` | 0.18 | 1,634 |
| Q7 | 186 | 197 | Q18 | 269 | 408 | `buyer_or_seller` | 3.6 | 12 |
| Q8 | 122 | 661 | Q19 | 19 | 43 | `calendar` | 33 | 126 |
| Q9 | 203 | 437 | Q20 | 10 | 51 | `next_page` | 0.28 | 1,448 |
| Q10 | 105 | 202 | Q21 | 114 | 323 | `largest_invoice_per_buyer` | 907 | 4,096 |
| Q11 | 15 | 39 | Q22 | 31 | 29 | `invoice_count` | 0.17 | 98 |

| Set | Geometric mean of the ratios to MySQL | Worst ratio |
|---|--:|---|
| Target for the first two | 0.5 | 2 |
| `tpch`, three runs | 0.39-0.44 | 1.0-1.1, Q22 |
| `invoices`, the reports above | 0.05 | 1.0 |
| `holdout`: 10 reports that were never profiled | 0.33 | 1.2 |
| `operators`: 15 single scans, sorts, joins and aggregates | 0.81 | **40** for `DISTINCT` on an indexed column with 500 values, where MySQL skips the duplicates; otherwise 1.4 |

## Isolation between parties

`go test ./test/isolation -run '^$' -bench HeavyJobs -benchtime 1x` starts two parties. One runs each job, mostly in transactions of the maximum size, 20,000 writes,
while the other commits in a loop. `-jobs REGEXP` selects jobs. The table has two runs on the 32-core VM, with 8 threads per node and 12% and 18% steal time. No commit failed.

| Job | The other party's slowest commit, ms |
|---|--:|
| Insert; update a million rows on ten connections | 49-54; 62-85 |
| Insert, update and delete with 5; 16 indexes | 62-82; 184-229 |
| The same with 5; 12 unique indexes, second run only | 135; **252** |
| The same with 63 indexes and 7,000 rows | **379-480** |
| Insert under a costly `LIKE` check; with 5 foreign keys | 114-119; 136-189 |
| Update without an index; delete; cascading delete | 33-44; 43-48; 41-83 |
| 20,000 range reads, 240,000 key reads and an update | 49-53 |
| The same with 60,000 key reads, committed after 270,000 writes to that table | 57-81 |
| Insert, update and rewrite 3,000 rows of 500 columns | 137-149 |
| Insert 36 rows of 4 MB; update them 12 at a time | 97-102; 43-45 |
| 100 serial updates of 5,000 rows | 22-33 |
| A million rows: `CREATE INDEX`; rewriting `ALTER`; import | 24-28; 20-43; 24-32 |
| Create; write; truncate 2,000 tables | 8 and **443**; 61-65; 20 |
| Report; export; idle `FOR UPDATE`; `DROP` | 5-10; 12-13; 6-7; 11-13 |
| A transaction that is open for 60 s; 256 stalled feed consumers | 13-15; 12-23 |

**A transaction near the [work limit](../docs/internals/replay.md#work-limits), as with 12 unique or 63 other indexes, misses the target of 250 ms.** A lower `max_transaction_work_bytes` refuses it.
The 443 ms were one stall of a single small batch, whose cause is unknown. Fewer cores take longer: with all nodes on a busy 8-core VM, the slowest job's commit took 1.5 s.

`-bench BesideTrade` starts a job 2 s into 8 s of `trade` at 50,000 tx/s, at one party without network delay. The target for its p99 is 100 ms.

| `trade` p99, ms | No job | `BATCH LIMIT 5000 UPDATE` | Import | Serial updates of 20,000 rows |
|---|--:|--:|--:|--:|
| Three runs, under 3% steal time | | | 41-48 | 59-62 |
| Another instance, 2% steal time | 41 | 57 | 57 | 74 |
| Another instance, 18% steal time | 60 | **149** | 99 | **360** |

`-bench BatchLimit -rows 10000000` runs `BATCH LIMIT 5000` over a table whose random rows the other party keeps updating, and checks the totals. On the 32-core VM, with 7% steal time,
the update took 112 s and the delete 123 s. The other party's p99 was 16 ms. Its slowest commit took 35 ms during the update and **924 ms during the delete**, in a build whose lookups of deleted keys still passed all tombstones.

After 200 updates of a row with a 1 MB attachment, a party node's whole state has 1.12 MB (`go test ./test/isolation -v`).

## Memory limits

`go test ./test/limits -run '^$' -bench Memory -benchtime 1x` ran on a VM with one core, 3,984 MiB and no swap, which also held a log node and the load generator. The replica node had its
[default limits](../docs/reference/configuration.md#memory). It got these loads in order, without a restart, and answered a query after each. The kernel killed no process.

| Load | Result | Seconds | Peak resident MiB |
|---|---|--:|--:|
| Insert and scan 400 MB of rows and 400 MB of index entries | More than the row and index caches hold | 31 | 1,724 |
| `IN` lists of 300 values on each of three key columns | Answered | 0.1 | 1,728 |
| `JSON_ARRAYAGG` of 1 GB on 16 connections | Error 1301 or 3170 | 1.7 | 2,624 |
| Sort 900 keys of 1 MB; on 16 connections | Error 3170, measured without [spilling](../docs/reference/queries.md#spilling) | 1.6; 3.9 | 3,014; 3,011 |
| Four `IN` lists of 300,000 rows at once | Answered, or error 3170 | 5.5 | 3,010 |
| Update all rows in one transaction | Error 1197 | 2.4 | 3,004 |
| 300 unfinished packets; `LOAD DATA` files, of 15 MB each | Other clients are served | 5.2; 5.8 | 2,998; 2,914 |
| 400 open transactions of 7.8 MB | Accepted, or error 1637 | 2.8 | 3,011 |
| Those transactions and packets, beside three rounds of the 16 sorts | The same errors | 29 | **3,161** |

The peaks follow the garbage collector's limit of 2,988 MiB. Key filters and bitmaps, which can take another 384 MiB, were nearly empty. More cores allocate further beyond that limit: a shared 8-core VM peaked at 3,323 MiB with `GOMEMLIMIT=3072MiB`, and at 1,165 MiB with `768MiB`, the limit of a 1 GiB machine.

`-bench Kill` sends `KILL QUERY` at 16 points of the parsing, planning and execution of three statements of 1.8 million tokens. On an overloaded 8-core VM, the longest wait was 520 ms.

## Replay

[`replaybench`](../docs/reference/benchmark.md#replay) replays a million transactions on a million rows, on 4 pinned cores of the 32-core VM. Each range covers three runs that alternated with release 0.2.0,
or six with constraints. Three processes ran at once, without steal time, on a CPU that lacks the AVX-512 IFMA instructions that speed up signature checks. Forty parties send two to four transactions per signature.

| Schema | Transactions per signature | tx/s | CPU µs per transaction | Release 0.2.0: tx/s | CPU µs |
|---|--:|--:|--:|--:|--:|
| Plain | 8 | 273,000-298,000 | 10.5-11.5 | 260,000-279,000 | 12.8-14.0 |
| | 3 | 230,000-285,000 | 12.0-13.7 | 205,000-220,000 | 17.6-19.0 |
| `--constraints` | 3 | 157,000-192,000 | 18.9-22.4 | | |

These meet the targets of 16 µs, and with constraints of 25 µs and 150,000 tx/s, but are too short for much compaction. **Over 7.8 million transactions with restarts, replay with constraints
[averaged 28 µs](#replay-by-row-count) and missed both.** One run of 3.5 million (`--cache-mib 4096`) on an instance with IFMA took 20.1 µs, at 183,000 tx/s.

## Proofs and forks

```sh
TMPDIR=/dev/shm go test ./internal/audit/auditor -run '^$' -bench ProofScaling -benchtime 20x -timeout 0 -max-versions 100000000 -batch-versions 10000
```

This ran on 8 pinned cores of the 32-core VM, with 40 parties, all data in memory and no concurrent writes. It was stopped after 380 s, during its final export.
A cell has the mean / maximum milliseconds to request and verify a proof, and then the most bytes of hashes. The targets of 1 s, and of 8 KB for a row, are met.

| Versions | Row | Hot row in the past | Absence | Index range of 10 rows |
|---|---|---|---|---|
| 10^5 | 3.8 / 18; 1,568 | 3.1 / 4; 1,952 | 3.5 / 5; 1,440 | 4.0 / 5; 8,800 |
| 10^6 | 9.1 / 106; 1,824 | 4.4 / 6; 2,272 | 3.9 / 5; 2,976 | 6.0 / 9; 12,192 |
| 10^7 | 13.1 / 197; 2,272 | 3.6 / 5; 2,720 | 4.4 / 7; 7,904 | 6.1 / 11; 19,008 |
| 10^8 | 31.4 / 554; 2,400 | 4.0 / 6; 3,008 | 6.4 / 8; 16,960 | 8.9 / 14; 29,376 |

A 20/20 fork of 40 parties, at 600-750 commits per second, is flagged at all 80 nodes in 0.67-0.82 s; the target is 2 s.
These are three runs of `go test ./test/tamper -v -run EvenSplit -parties 40` on the otherwise idle 32-core VM.

## A million rows

One run of [`scripts/features.py`](../docs/reference/benchmark.md#timing-each-feature) `--rows 1000000` on 24 cores of the 32-core VM, beside the proof benchmark and with under 1% steal time. Times include starting the client.

| Milliseconds | VinterDB | MariaDB | Milliseconds | VinterDB |
|---|--:|--:|---|--:|
| `LOAD DATA LOCAL`, 20,000 rows each | 6,045 | 5,775 | `vinterdb import` | **6,141** |
| Primary key range, 10% of the rows | 161 | 177 | Export | 1,353 |
| Secondary index range, 1% | 33 | 45 | Verify the export | 1,094 |
| Filtered `SUM` | 125 | 194 | Change feed, all changes | 1,707 |
| `GROUP BY`, 1,000 groups | 138 | 439 | Filtered `SUM`, `AS OF` a past height | 109 |
| Top 10 without an index | 137 | 283 | `LEDGER_HISTORY` of a row with 2,000 updates | 61 |
| Join with 1,000 rows, and `GROUP BY` | 769, with an earlier plan | 1,291 | Proof of a past row | 12 |
| `UPDATE` of 2% in one transaction | 107 | 41 | Proof of an index range | 29 |
| `INSERT ... SELECT` of 2% | 107 | 121 | Backup of twice the rows | 2,927 |
| 2,000 serial commits on one row | 4,296 | 735 | Start after SIGKILL, and stop | 1,426 |
| `CREATE INDEX` | 2,803 | 1,349 | Start on an empty disk, and stop | 3,703 |

**The import is slower than in release 0.2.0:** 6.3-6.8 s against 4.8-5.0 in three alternating runs. It is now [paced](../docs/internals/replay.md) to protect other commits.

In that table's run, the join built a hash table of the million rows. It now looks up the small table's primary key, which has not been timed on the 32-core VM.
On 4 cores of a busy 8-core VM it takes 290-429 ms, against release 0.2.0's 290-581.

## Disk under constant updates

A table of 500,000 rows with one secondary index took updates of the indexed column, with a [retention](../docs/guide/retention.md) of 10 s and the default conflict window. One run:

| Million row updates | 0 | 0.6 | 1.2 | 1.8 | 2.4 | 3.0 | 3.6 | 3.9 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Replica node's `data_dir`, MiB | 94 | 161 | 223 | 268 | 278 | 294 | 317 | 305 |
| Of that, version logs | 44 | 102 | 161 | 209 | 186 | 177 | 230 | 203 |

It grows until the window is full. The rows, their indexes, the window and the retention then account for an estimated 180 MiB; the rest awaits compaction.
The update rate rose from about 12,000 to 23,000 per second during the run.

## A batch of one transaction

Bytes at a verifier per batch with one small insert, from one run of `go test ./test/retention -run '^$' -bench SealedBatchSize -benchtime 49152x`, accurate to about 10 B.
Release 0.2.0 got the same statements at 76 per second.

| | Release 0.2.0 | Sealed | Of that, local |
|---|--:|--:|--:|
| Ledger, with its index and tree | 479 | 120 | 13 |
| Results | 228 | 220 | 3 |
| **The batch** | **707** | **340** | **16** |
| The versions of the new row and of system rows | 63 | 89 | 37 |

The local bytes of the batch follow from the formats. The new row's indexes take another 27 B, and the hash of the party's own transaction 20 B.

## Replacing a replica node

```sh
CORES=28-31 taskset -c 0-27 scripts/replace-node.sh DIRECTORY 50000000 50000 --cache-mib 4096
```

This needs 95 GB. The new node has 4 cores of a 32-core VM, while its two siblings commit 50,000 `trade` transactions per second.
The verifier and one sibling had their directories in memory. The other nodes shared one disk.

| | Empty directory | Same directory again |
|---|--:|--:|
| Million live rows, before the conflict window | 49.8 | 53.9 |
| Seconds to fetch and index them | 47 | 44 |
| **Million rows per second** | **1.06** | **1.23** |
| Seconds until the state is installed, with the conflict window | 53 | 49 |
| Million rows per second over that time | 0.94 | 1.09 |
| Seconds until the node has caught up and is ready | 75 | 74 |
| Commits per second until the state is installed | 50,001 | 50,041 |
| Worst p99 over 2 s, ms | 3,700 | 4,850 |

The node writes about 300 B per row, so a million rows per second need a disk that sustains 300 MB/s. The commit latency rose when the node's writes slowed down,
probably because the log node synced on the same disk. No run with separate disks has confirmed that.

**A longer history takes longer**, because each live row comes with the Merkle nodes of the gap before it, whose number grows with the logarithm of the versions per row.
`BenchmarkJoin` in `internal/party/statesync` runs both sides on the same cores. With `-join-rows 2000000`, three runs on 4 cores of a loaded 8-core VM:

| Versions per row | Seconds |
|---|--:|
| 1 | 2.5-2.8 |
| 10, from uniform updates (`-join-history 10`) | 3.3-3.6 |
| 10, from Zipf updates (also `-join-skewed`) | 3.7-4.1 |

## Replay by row count

```sh
replaybench --data-directory D --rows ROW_COUNT --transactions 0          # with or without --constraints
taskset -c 0-3 replaybench --data-directory D --rows 1 --transactions 1300000 --submission-size 3 --cache-mib 4096 --reads 0   # six times
```

The four columns ran at once on the 32-core VM, without AVX-512 IFMA. Each run started with an empty page cache, but had no memory limit. Runs differ in how much compaction they contain.

| Million rows | Plain: 2-9 | 180-187 | With constraints: 2-9 | 70-77 |
|---|--:|--:|--:|--:|
| CPU µs per transaction: mean | 15.5 | 18.9 | 28.4 | 35.6 |
| Range | 14.0-19.7 | 14.1-24.5 | 24.9-33.4 | 30.8-40.8 |
| Thousand transactions per second | 229-252 | 192-244 | 126-156 | 90-120 |

The large states take 43 and 24 GB, and cost 1.22 and 1.25 times as much as the small ones. The target is at most 1.5 times at 200 million rows.

## Cost by row count (release 0.2.0)

```sh
CGO_ENABLED=0 go build -o bin/replaybench ./internal/dev/replaybench
scripts/capacity.sh DATA_DIRECTORY 200000000 verifier OUTPUT_PREFIX COMMAND...
```

`COMMAND` runs its arguments on 4 cores and in a control group with 2 GiB of memory, page cache included. A node then defaults to 512 MiB of caches.
The largest size needs 62 GB of disk. [`replaybench`](../docs/reference/benchmark.md#replay) runs a node's stores, replay and prover without the network and SQL. Each
run warms up with a million new rows, then measures 6.4 million `trade` transactions in batches of 100, which add 5 million more.

| Rows at the start; replica node / verifier | 2 million | 100 million | 200 million |
|---|--:|--:|--:|
| State at the end, GB | 2.2 / 2.4 | 28 / 28 | 53 / 56 |
| Replay CPU per transaction, µs | 17.3 / 20.8 | 21.5 / 26.0 | 18.3 / 21.0 |
| Thousand transactions per second | 175 / 163 | 131 / 122 | 193 / 160 |
| Peak memory, MiB | 1,485 / 1,484 | 1,486 / 1,491 | 1,547 / 1,512 |
| Point read during replay, p99 ms | 1.8 / 2.6 | 2.7 / 2.7 | 3.0 / 2.7 |
| Slowest row proof, ms | 32 | 70 | 80 |
| Start after SIGKILL, s | 3.6 / 3.5 | 3.7 / 3.9 | 4.3 / 2.2 |

The first column is from three runs, and the others from one, on a 32-core VM that other benchmarks shared, fewest during the last column.
The [journal](version-1-figures.md#cost-by-row-count) has all runs.

## Fault suite

These are [the long runs](../docs/internals/testing.md#fault-suite). With `-seed 26`, release 0.3.0 had no violation in the runs of this table. Release 0.4.0 had none in the light run and the one with membership changes, with `-seed 41`.

| Load | Arguments | Cores | Faults | Transactions |
|---|---|--:|--:|--:|
| Light, every scenario | `-activation-faults 19` | 8 | 45 | Over 35,725 |
| Heavy | As above, with `-load-faults 54` | 32 | 54 | 473,479 |
| Peak, with one party | As above | 32 | 18 | 805,085 |

The peak rate was last recorded with `-seed 25`: 23,328 commits a second.

## Differential tests

A run of 31 minutes on four shared cores, with MySQL 8.4.2, compared these statements:

| Generator | Compared | Equal to MySQL | Third server agrees; MySQL has another result | Third server agrees; MySQL fails | Mismatch |
|---|--:|--:|--:|--:|--:|
| Queries | 552,149 | 549,629 | 492 | 2,025 | 3 |
| Queries with `-all-forms` | 159,609 | 157,694 | 1,079 | 835 | 1 |
| Equality chains | 151,500 | 151,406 | 94 | 0 | 0 |
| Writes | 252,880 | 252,852 | 14 | 11 | 3 |
| Total | 1,116,138 | 1,111,581 | 1,679 | 2,871 | 7 |

One of the [seven mismatches](differential-testing.md#the-long-run) was a defect of VinterDB, which is fixed. Three were defects of MySQL, and three had an unspecified result,
in a form that the generator avoids: several order-dependent windows over duplicate rows.
