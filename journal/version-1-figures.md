# Figures of the last release of format version 1

These measurements led up to f674e1a. They predate the [SQL engine](query-engine.md), the [commit path](commit-path.md),
[contention scheduling](contention.md) and [pruning](pruning.md), and are the baseline of those entries. [Performance](../docs/reference/performance.md) has the current figures.

Durability, signatures and TLS between nodes were on, and every `vinterdb bench` run passed its checks. Figures are single runs unless several are listed, and from
a05a6a1 unless a section names another commit. The 32-core VM's instances differ in speed by 30% and more, so compare only within a table.
Steal time is the time that the VM waited for the host's CPUs, relative to the CPU time that it used. Those commits need the build tag `gms_pure_go`.

## Main job

Three log nodes and one party on the 32-core VM. The party's three replica nodes execute all the SQL that 40 parties would share.
100,000 rows are loaded first. The runs without a core limit omit `--cores-per-node` and `taskset`.

```sh
vinterdb dev --parties 1 --cores-per-node 4 --cache-mib 4096
taskset -c 0-15 vinterdb bench --connections 3000 --duration 10s --rate 1000,10000,20000,30000,40000,50000,60000,65000,70000,80000
```

![Latency against throughput](version-1-latency.svg)

| Cores per party node | Offered tx/s | Committed | p50 ms | p99 ms | p99.9 ms | Lag p99 ms | CPU µs per transaction: log | replica | verifier |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 4 | 1,000 | 1,013 | 4 | 7 | 10 | 274 | 734 | 751 | 209 |
| | 10,000 | 9,991 | 5 | 18 | 39 | 272 | 95 | 202 | 69 |
| | 20,000 | 20,049 | 7 | 23 | 65 | 281 | 37 | 108 | 35 |
| | 30,000 | 30,002 | 10 | 20 | 45 | 283 | 19 | 77 | 24 |
| | 40,000 | 40,073 | 15 | 67 | 120 | 287 | 12 | 65 | 22 |
| | 50,000 | 49,992 | 19 | 65 | 102 | 289 | 11 | 60 | 20 |
| | 60,000 | 59,912 | 22 | 76 | 111 | 287 | 9 | 54 | 18 |
| | 65,000 | 64,925 | 22 | 62 | 98 | 291 | 9 | 50 | 16 |
| | 70,000 | 69,937 | 27 | 95 | 120 | 289 | 8 | 50 | 18 |
| | 80,000 | 76,630 | 215 | 465 | 483 | 289 | 7 | 48 | 17 |
| No limit | 50,000 | 50,014 | 15 | 30 | 58 | 283 | 9 | 65 | 15 |
| | 60,000 | 60,149 | 16 | 35 | 61 | 287 | 8 | 62 | 14 |
| | 70,000 | 69,974 | 19 | 71 | 100 | 295 | 8 | 60 | 17 |
| | 80,000 | 80,136 | 22 | 57 | 80 | 295 | 7 | 56 | 15 |
| | 90,000 | 87,973 | 58 | 289 | 303 | 301 | 6 | 54 | 15 |
| | 100,000 | 86,490 | 1,012 | 1,794 | 1,810 | 307 | 6 | 56 | 16 |

Aborts are 0.2%. At 50,000 tx/s on 4 cores, a replica node's replay costs about what the verifier's does, so about 40 of its 60 µs are origin work. That is 120 µs for each
transaction that it executes, with the read and the sockets. The load generator shares the VM, takes 100 µs of CPU per transaction and adds up to 0.3 ms per statement.

**The goal of 100,000 tx/s is not met.** A saturated replica node spends 41% of its CPU in system calls, mostly on SQL sockets. Without a core limit, the nodes and the generator
keep 80% of the VM busy ([profile](connection-dispatch.md#what-remains)).

A sustained run is `--rate 50000 --duration 520s` on 4 cores per node, which fills the disk to 80% and ends at 20.6 million rows. Each of two instances made two runs.

| Commit | Steal time | Committed | p50 ms | p99 ms | p99.9 ms | Lag p99 ms | Seconds with a p99 above 100 ms | Replica CPU µs | Peak memory GiB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 9f9a6ca | 0.1% | 50,002 | 19 | 56 | 221 | 291 | 13 | 58 | 5.1 |
| | 0.1% | 50,008 | 17 | 38 | 66 | 291 | 0 | 56 | 5.1 |
| d38b178 | 61% | 36,253 | 10,093 | 10,224 | 10,289 | 315 | 503 | 75 | 4.7 |
| | 7% | 49,980 | 23 | 6,881 | 7,012 | 295 | 91 | 62 | 4.9 |

**The required 50,000 tx/s at a p99 of 100 ms is met only where the nodes get their cores**, of which they use about 70%. The two commits differ only in SQL that this workload does not use, and in a fix for leader changes.
In the third run 6.7 million transactions timed out, and the fourth had one backlog that lasted 85 s. Steal time was recorded only per run, so it is the likely cause of that backlog, not a proven one.
A party node receives up to 192 bytes and writes 620 to 670 per transaction.

`--rate 0,50000,100000 --duration 8s --warmup 0s` on 4 cores per node steps from idle to the peak, and then to twice that. Goodput does not fall under overload.

| Run | Commits in the first second | p99 ms at 50,000 tx/s | Committed tx/s at 100,000 |
|---|--:|--:|--:|
| The first on a newly started VM | 19,000 | 1,212 | 64,513 |
| The second, on a new network | 49,000 | 47 | 69,620 |

Closed loop on 4 cores per node, with the default cache of `dev` and `bench --duration 8s --connections 1536`. The commits alternated, and that many connections overload the baseline.

| Commit | tx/s | p99 ms | Replica CPU µs |
|---|---|---|---|
| a05a6a1 | 57,142; 63,854; 68,938 | 49; 41; 37 | 53; 48; 44 |
| bca7945 | 52,888; 51,171; 55,885 | 53; 57; 54 | 61; 60; 56 |
| `baseline` | 7,553; 6,677; 7,877 | 2,130; 2,343; 2,277 | 500; 551; 470 |

## Lone commits and node loss

`go test ./test/replica -run '^$' -bench LoneCommit -benchtime 3s -count 3` times single-row inserts with receipts from one connection.

| Inserts | p50 ms | p99 ms |
|---|---|---|
| Back to back, at the relaying node | 1.9; 2.1; 2.8 | 2.8; 3.5; 4.9 |
| Back to back, at its sibling | 2.7; 2.6; 2.5 | 5.6; 4.0; 3.7 |
| 20 ms apart | 3.6; 3.7; 3.7 | 4.9; 4.8; 6.0 |
| With a 30 ms round trip to the log | 35.1; 35.0; 35.3 | 36.7; 36.8; 37.3 |

In the next runs, on 4 cores per node, a node fails after 6 s of `--rate 50000 --series --allow-down-nodes` and returns 4 s later.

| Fault | Longest time without a commit | p99 below 100 ms again after |
|---|--:|--:|
| SIGKILL of the log leader | 0.12 s | 1 s |
| SIGSTOP of the log leader | 0.77 s | 3 s |
| SIGKILL of the relaying replica node, two runs | 0.76 s; 0.77 s | 4 s; 8 s |

The killed replica node left 658 and 532 of its clients with an unknown outcome.

## Beside Galera and MariaDB

`scripts/compare.py --rounds 3 --seconds 6` repeats this. Closed loop, three alternating rounds on the 32-core VM without core limits, each system with its load generator.
Each connection count is the best of an earlier sweep. 400,000 rows are loaded, every node has a 2 GiB cache, and sysbench runs [without its JIT compiler](../docs/reference/benchmark.md#comparing-with-mariadb-and-galera).
VinterDB runs three log nodes, three replica nodes and a verifier. Galera 26.4.23 runs three nodes at
REPEATABLE READ, and MariaDB 10.11.19 one node at SERIALIZABLE.

| Workload | System | Connections | Median tx/s | All runs | p99 ms | Aborts | Times Galera |
|---|---|--:|--:|---|--:|--:|--:|
| `trade` | VinterDB | 3,072 | 79,129 | 71,042; 79,129; 81,636 | 65.3 | 0.2% | 11.4 |
| | Galera | 24 | 6,953 | 6,953; 7,670; 6,255 | 7.5 | 0.7% | 1 |
| | MariaDB | 192 | 40,626 | 40,324; 40,626; 41,851 | 11.3 | 0.1% | 5.84 |
| `hot-prices` | VinterDB | 3,072 | 135,404 | 136,348; 135,404; 133,929 | 41.5 | 0.0% | 43.4 |
| | Galera | 6 | 3,119 | 4,381; 3,119; 1,517 | 21.9 | 17.4% | 1 |
| | MariaDB | 96 | 55,391 | 55,391; 49,328; 57,322 | 5.0 | 0.0% | 17.8 |
| `oltp_write_only` | VinterDB | 768 | 28,306 | 28,306; 22,566; 30,245 | 43.4 | 0.0% | 3.82 |
| | Galera | 48 | 7,419 | 3,905; 7,884; 7,419 | 71.8 | 3.3% | 1 |
| | MariaDB | 96 | 35,925 | 18,184; 35,925; 36,933 | 6.1 | 0.0% | 4.84 |
| `oltp_read_write` | VinterDB | 64 | 4,458 | 4,458; 4,426; 4,495 | 51.9 | 42.0% | 0.71 |
| | Galera | 48 | 6,317 | 6,317; 6,373; 5,886 | 40.4 | 3.3% | 1 |
| | MariaDB | 24 | 3,382 | 3,467; 3,382; 3,016 | 20.4 | 3.5% | 0.54 |

**`oltp_read_write` misses the target of twice Galera.** Its reads cover the hottest keys, and Galera does not validate reads. Ranges cause 69% of the aborts and
point reads the rest. Twice Galera would take about 39,000 attempts per second at a 5 ms commit latency, and 6,500 already keep 60% of the VM busy
([analysis](range-conflicts.md)).

## Replay and origin CPU

`GOMAXPROCS=4 taskset -c 0-3 go run ./internal/dev/replaybench --genesis F --ledger DIR --from-height H [--key-index]` replays 1.49 million recorded
`trade` transactions after 100,000 loaded rows, without the network and ledger writes, here with `--cache-mib 4096`. The ledger has 260 transactions per batch and 59 per
signature. Both commits and roles ran at once on the 32-core VM, and the commits swapped cores in each of four rounds. Every run reached the same digest.

| Role | Commit | tx/s | CPU µs per transaction | Busy cores of 4 | Peak GiB |
|---|---|---|---|--:|--:|
| Replica node | d38b178 | 197,851; 238,481; 218,197; 227,146 | 15.1; 13.1; 14.3; 13.6 | 3.1 | 1.3 |
| | bca7945 | 193,514; 166,417; 161,300; 183,686 | 13.4; 15.0; 15.6; 13.8 | 2.5 | 1.1 |
| Verifier, with the key index | d38b178 | 225,503; 207,778; 224,423; 219,902 | 14.3; 15.7; 14.9; 14.9 | 3.3 | 1.4 |
| | bca7945 | 168,309; 181,131; 176,828; 182,709 | 16.6; 15.8; 16.1; 15.6 | 2.8 | 1.2 |

Busy cores are the product of the two columns before them. **Catch-up does not use all four**, because executing and committing are each serial and take over 3 µs per transaction.

`vinterdb import` of the million rows of `scripts/features.py`, with one secondary index. One party, three log nodes and the client share 8 cores of the VM, and the commits
alternate. The time is that of the whole command, and the target is 200,000 rows/s.

| Commit | Rows/s |
|---|---|
| 25e333b | 248,000; 258,000; 248,000; 243,000 |
| bca7945 | 142,000 on the freshly started VM; 204,000; 217,000; 201,000 |

`go test ./internal/sql/fastpath -run '^$' -bench Origin/fast -cpu 1` measures SQL without submission and receipts. Three runs on the
32-core VM:

| CPU µs | Prepared | Text | Target |
|---|---|---|--:|
| Point SELECT | 14; 14; 15 | 16; 15; 16 | 35 |
| Guarded UPDATE | 14; 16; 19 | 17; 17; 15 | 35 |
| INSERT | 14; 16; 15 | 16; 17; 18 | 35 |
| Five-statement transaction | 71; 66; 73 | 69; 68; 75 | 150 |

## Proofs and tampering

`go test ./internal/audit/auditor -run '^$' -bench ProofScaling -benchtime 20x -timeout 0 -max-versions N`, with 40 parties and no
concurrent writes, at 86affe5 on 8 cores of the VM. `TMPDIR=/dev/shm` kept the data in memory. A cell has the mean / maximum milliseconds to request
and verify, then the most bytes of hashes (and of JSON).

| Versions | Row | Hot row in the past | Absence | Index range, 10 rows |
|---|---|---|---|---|
| 10^4 | 4.7 / 8; 1,376 (9,321) | 4.9 / 6; 1,760 (9,652) | 4.4 / 5; 1,408 (9,560) | 6.0 / 8; 6,816 (27,594) |
| 10^5 | 5.7 / 28; 1,632 (9,874) | 4.2 / 5; 2,080 (10,337) | 4.6 / 5; 2,464 (12,501) | 5.7 / 7; 9,888 (36,125) |
| 10^6 | 14.0 / 196; 2,016 (10,694) | 4.6 / 5; 2,464 (11,156) | 6.2 / 7; 6,144 (23,457) | 8.2 / 15; 15,392 (54,921) |
| 10^7 | 19.3 / 303; 2,208 (11,104) | 4.2 / 5; 2,816 (11,906) | 7.7 / 9; 12,960 (43,243) | 8.9 / 12; 25,344 (87,131) |

`-batch-versions 10000` loads faster, with 100,000 versions per interval. Larger intervals make absence and range proofs smaller. At 10^8 the hot row
has a million versions, and a verified export of the 97 million rows takes 91 s.

| Versions | Row | Hot row in the past | Absence | Index range, 10 rows |
|---|---|---|---|---|
| 10^5 | 5.0 / 20; 1,568 (9,731) | 4.2 / 5; 1,952 (10,059) | 4.3 / 6; 1,440 (9,630) | 5.5 / 6; 8,800 (31,939) |
| 10^6 | 13.3 / 187; 1,824 (10,278) | 4.1 / 6; 2,272 (10,742) | 4.8 / 6; 2,976 (13,849) | 6.4 / 7; 12,192 (40,998) |
| 10^7 | 11.9 / 160; 2,272 (11,228) | 4.4 / 5; 2,720 (11,701) | 5.5 / 7; 7,904 (26,899) | 7.9 / 9; 19,008 (62,125) |
| 10^8 | 25.2 / 412; 2,400 (11,512) | 4.5 / 7; 3,008 (12,313) | 7.6 / 10; 16,960 (51,688) | 10.7 / 14; 29,376 (96,989) |

Row proofs grow with the logarithm of the history, and absence and range proofs with its square. From disk, at 200 million rows and 50,000 tx/s, the slowest
of 500 row proofs took 80 ms ([below](#cost-by-row-count)). A proof at the newest height first waits for its countersignatures, which adds their lag.

A 20/20 fork of 40 parties at about 700 commits per second was flagged at all 80 nodes in 0.7 s in each of three runs (`go test ./test/tamper -v -run EvenSplit -parties 40`).
On a loaded 8-core VM, a rewritten log took 0.1 s at 5,000 commits per second, a withheld one 4.5 s and backdating 5.5 s.

## Other features

Two runs of `scripts/features.py` on the 32-core VM. Times include starting the client. A long scan [uses several of a node's 8 threads](../docs/reference/queries.md#large-queries), and one in MariaDB.

| Milliseconds | VinterDB, 100,000 rows | MariaDB, 100,000 rows | VinterDB, 1,000,000 rows | MariaDB, 1,000,000 rows |
|---|--:|--:|--:|--:|
| LOAD DATA LOCAL, 50,000 rows each | 880; 509 | 522; 561 | 4,853; 5,496 | 5,688; 7,089 |
| Primary key range, 10% of rows | 20; 25 | 28; 24 | 98; 138 | 140; 142 |
| Secondary index range, 1% | 11; 15 | 16; 17 | 26; 30 | 62; 65 |
| Filtered SUM, all rows | 23; 25 | 35; 35 | 72; 85 | 219; 163 |
| GROUP BY, 1,000 groups | 24; 26 | 56; 41 | 88; 97 | 394; 420 |
| Top 10 without an index | 22; 22 | 40; 26 | 82; 87 | 296; 290 |
| Join and GROUP BY, all rows | 54; 25 | 166; 121 | 131; 141 | 1,345; 1,527 |
| UPDATE of 5% in one transaction | 37; 35 | 23; 21 | 209; 247 | 90; 112 |
| INSERT ... SELECT of 5% | 43; 37 | 39; 41 | 273; 286 | 268; 255 |
| Serial commits on one row (200; 2,000) | 370; 448 | 78; 103 | 3,505; 6,378 | 693; 874 |
| CREATE INDEX | 311; 298 | 157; 169 | 2,810; 2,839 | 957; 1,947 |
| Filtered SUM AS OF a past height | 20; 22 | | 81; 90 | |
| LEDGER_HISTORY of that one row | 15; 15 | | 52; 74 | |
| Proof of a past row | 30; 14 | | 11; 38 | |
| Proof of an index range | 25; 22 | | 46; 46 | |
| Export | 123; 136 | | 1,154; 1,074 | |
| Verify the export | 96; 89 | | 936; 938 | |
| Change feed, all changes | 149; 155 | | 1,336; 1,464 | |
| `vinterdb import` | 483; 490 | | 3,861; 4,234 | |
| Backup of twice the rows | 553; 430 | | 2,884; 2,938 | |
| Start after SIGKILL, and stop | 1,028; 1,029 | | 722; 723 | |
| Start on an empty disk, and stop | 1,024; 1,024 | | 3,748; 4,714 | |

The largest gaps are serial commits, which cross seven network hops and three syncs; the large UPDATE, most of whose time is replay on three nodes; and CREATE INDEX, whose steps the ledger paces.

## Cost by row count

```sh
CGO_ENABLED=0 go build -o bin/replaybench ./internal/dev/replaybench
scripts/capacity.sh DATA_DIRECTORY 200000000 verifier OUTPUT_PREFIX COMMAND...
```

`COMMAND` runs its arguments on 4 cores and in a control group with 2 GiB of memory, page cache included. A node then defaults to 512 MiB of caches.
The largest size needs 62 GB of disk. [`replaybench`](../docs/reference/benchmark.md#replay) runs a node's stores, replay and prover without the network and SQL. Each
run warms up with a million new rows, then measures 6.4 million `trade` transactions in batches of 100, which add 5 million more.

The figures are from 86affe5 on a 32-core AMD EPYC VM with one disk. The first two columns have the median of three and the mean of two runs; the others are single
runs. Up to five benchmarks shared the VM during the first three columns, but at most two during the last, which is the likely reason that it is
faster than the third.

| Rows at the start | 2 million | 11 million | 101-108 million | 201-208 million |
|---|--:|--:|--:|--:|
| **Replica node** | | | | |
| State at the end, GB | 2.2 | 4.3 | 28 | 53 |
| Replay CPU per transaction, µs, all runs | 15.7; 17.5; 17.3 | 17.7; 20.2 | 21.5 | 18.3 |
| Relative to the first column | 1.00 | 1.10 | 1.24 | 1.06 |
| Transactions per second | 175,000 | 164,000 | 131,000 | 193,000 |
| Disk bytes read / written per transaction | 328 / 385 | 398 / 411 | 604 / 575 | 676 / 611 |
| Live heap at the end / peak memory, MiB | 351 / 1,485 | 452 / 1,521 | 576 / 1,486 | 598 / 1,547 |
| Point read, p50 / p99, ms | 0.27 / 1.8 | 0.50 / 4.7 | 0.57 / 2.7 | 0.70 / 3.0 |
| Start after a clean stop, s | 0.7 | 0.8 | 0.3 | 0.6 |
| Start after SIGKILL, s, all runs | 2.9; 3.8; 3.6 | 4.3; 2.1 | 3.7 | 4.3 |
| **Verifier** | | | | |
| State and key index at the end, GB | 2.4 | 4.9 | 28 | 56 |
| Replay CPU per transaction, µs, all runs | 20.8; 21.2; 19.2 | 20.7; 20.9 | 26.0 | 21.0 |
| Relative to the first column | 1.00 | 1.00 | 1.25 | 1.01 |
| Transactions per second | 163,000 | 156,000 | 122,000 | 160,000 |
| Disk bytes read / written per transaction | 402 / 500 | 491 / 545 | 676 / 673 | 693 / 682 |
| Live heap at the end / peak memory, MiB | 385 / 1,484 | 492 / 1,484 | 613 / 1,491 | 678 / 1,512 |
| Point read, p50 / p99, ms | 0.32 / 2.6 | 0.47 / 3.3 | 0.69 / 2.7 | 0.65 / 2.7 |
| Row proof, p50 / slowest of all runs, ms | 2.0 / 32 | 2.6 / 24 | 3.6 / 70 | 2.6 / 80 |
| Absence proof, p50 / slowest of all runs, ms | 4.5 / 18 | 4.4 / 23 | 7.6 / 45 | 6.3 / 36 |
| Start after a clean stop, s | 0.4 | 0.6 | 0.8 | 0.8 |
| Start after SIGKILL, s, all runs | 8.9; 2.2; 3.5 | 5.5; 5.3 | 3.9 | 2.2 |

In runs of equal length, the cost grows 1.25 times at most, within the target of 1.5. A state that stays at 1.2 to 2 million rows
(`TRANSACTIONS=1000000`) is cheaper still, because it fits in memory and the run ends before the first compaction: 14.6, 15.4 and 13.0 µs at a replica
node, and 14.4, 13.9 and 13.2 µs at a verifier. Against that, 200 million rows cost a replica node 1.25 times as much and **a verifier 1.51 times**. The
third column, from the busier period, gives 1.47 and 1.87. Profiles attribute the growth to index compaction, reads of cold rows and key index merges.

- CPU time includes compaction and garbage collection. The key index's largest merges are too rare for a run to include their share.
- Bytes read include 193 of the ledger, which a running node writes instead. At 200 million rows the disk served 0.03 read requests per transaction.
- Peak memory follows the garbage collector's limit of 1,536 MiB, not the row count.
- Reads and proofs are 500 each, for uniformly chosen keys, while 50,000 transactions per second are replayed. A proof is built, encoded and verified at
  the newest countersigned height.
- A start begins with an empty page cache and ends at the last stored batch. After SIGKILL it replayed the 97,000 to 417,000 transactions since the last
  [sync point](../docs/internals/storage.md#writes-and-recovery). The start of 8.9 s spent 7.2 s opening its files. Most of an open is random reads for the conflict window, which were serial at that commit and are now parallel.

## Long runs of the fault suite

The three [long runs](../docs/internals/testing.md#fault-suite), on a 32-core VM, found no violation. [fault-suite](fault-suite.md) has their history.

| | Light | Heavy | Peak |
|---|--:|--:|--:|
| Networks at once | 20 | 6 | 1, of one party |
| Most receipts in one second in one network | 700 | 11,945 | 42,579 |
| **Faults** | 1,000 | 108 | 18 |
| SIGKILL: the log leader, other targets, every node | 66, 68, 67 | 6, 5, 6 | 1, 1, 1 |
| Kill during a sync point, during catch-up | | 10, 11 | 1, 2 |
| SIGTERM and restart, pause | 66, 71 | 5, 5 | 0, 1 |
| Old disk, empty disk, damaged file | 66, 64, 61 | 5, 5, 5 | 1, 1, 1 |
| Partition: chosen nodes, a party with the leader, random halves | 70, 67, 66 | 5, 5, 5 | 1, 1, 1 |
| One-way partition: inbound, outbound | 66, 68 | 5, 5 | 0, 1 |
| Round trip raised by 40 to 600 ms | 67 | 5 | 1 |
| Clock off by 1 s to 1 h: one node, every verifier | 67, 0 | 5, 10 | 1, 2 |
| **Transactions** | 593,162 | 949,069 | 1,676,082 |
| Committed with a receipt | 164,060 | 684,720 | 1,295,438 |
| Read-only | 267,762 | 173,496 | 239,763 |
| Aborted | 87,394 | 47,451 | 119,792 |
| Refused | 7,551 | 25,801 | 14,283 |
| Ended without COMMIT | 62,579 | 15,365 | 3,123 |
| Unknown, then settled | 3,095 | 2,168 | 3,676 |
| Unknown, without a key to look up | 721 | 68 | 7 |
| **Other events** | | | |
| Log node starts without a high-water mark | 248 | 18 | 2 |
| Snapshot installations | 80 | 5 | 2 |
| Schema changes | 1,564 | 267 | 49 |
| Probes of cut-off nodes | 306 | 28 | 0 |

The times below are from the light run, and end when every unaffected node has committed a new write. They include the clients'
reads and aborts, on a machine that the 20 networks overloaded. The last column is the same schedule on a slower VM. Several exceed the target of 2 s.

| Fault on the log leader | Rounds | Longest time | On the slower VM |
|---|--:|--:|--:|
| SIGTERM | 2 | 0.2 s | 0.5 s |
| SIGKILL | 17 | 0.7 s | 12.0 s |
| Old, empty or damaged disk | 15 | 0.5 s | 1.2 s |
| Clock skew | 4 | 0.4 s | 0.4 s |
| Pause | 4 | 1.3 s | 2.0 s |
| Partition: chosen nodes, with a party, random halves | 3, 16, 4 | 1.7 s, 1.6 s, 2.1 s | 1.6 s, 4.5 s, 2.6 s |
| One-way partition: inbound, outbound | 2, 7 | 1.4 s, 1.5 s | 3.6 s, 1.6 s |
| Slow links | 4 | 2.6 s | 3.5 s |

With several faults at once, on any nodes, the longest times were 2.9 s and 5.4 s. In the heavy and peak runs no round took over 1.3 s on either VM.

The [ordering simulation](../docs/internals/testing.md#ordering-simulation) passes seeds 1 to 10,000, with 274,399 stops, 47,129 restored disks, 33,461
partitions, 4,058 replaced log nodes and 1,325,039 transactions.

## Forty parties

These figures are from the earlier b23fcd2, whose nodes used more CPU per transaction, and whose default `submissions_per_second` was 6,000. New networks get 12,000.

### One VM for each of 165 nodes

Five log nodes run on 8 cores each, in one site. Each of 40 parties has a verifier on a 4-core VM, and three replica nodes pinned to 4 cores of 6-core VMs.
The other two cores run that node's [`bench --worker`](../docs/reference/benchmark.md#load-from-several-machines). Thirteen parties each are 20, 30 and 40 ms from the log, and the busiest is at 30 ms.
No delay is added between parties. `trade` runs on shared tables with 10,000 TLS connections and 200,000 or 500,000 loaded rows, for 7 or 8 s per rate.

The VMs share their hosts with other tenants and differ in speed by up to a factor of two. Of 186 started, the 20 with the most steal time in their groups were left unused.
Traffic between VMs passes through tunnels that use their cores.

| `submissions_per_second` | Offered tx/s | Committed | p50 ms | p99 ms | p99.9 ms | Lag p99 ms | CPU µs per transaction: log | replica | verifier |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 6,000 | 1,000 | 996 | 54 | 83 | 124 | 453 | 387 | 344 | 338 |
| | 10,000 | 9,918 | 66 | 102 | 127 | 389 | 60 | 76 | 65 |
| | 25,000 | 24,849 | 76 | 135 | 248 | 725 | 29 | 41 | 36 |
| | 40,000 | 39,651 | 85 | 1,229 | 7,209 | 942 | 21 | 33 | 29 |
| | 50,000 | 49,093 | 94 | 6,816 | 10,027 | 1,679 | 19 | 30 | 27 |
| 12,000 | 25,000 | 24,987 | 71 | 116 | 139 | 383 | 29 | 48 | 43 |
| | 50,000 | 49,604 | 84 | 171 | 209 | 416 | 19 | 32 | 28 |

**The network carries 50,000 tx/s, but its p99 exceeds 100 ms from 10,000 tx/s.** Aborts stay under 0.2%. At 50,000 tx/s the leader uses 1.4 cores and sends 0.7 Gbit/s,
and each follower 0.35 Gbit/s. The p99 values above a second come from one party, whose relaying VM had about 3 cores of steal time. In a later run with a budget of 6,000,
the eight seconds before its first fault had a p99 of 109 to 181 ms each. So the table overstates what the larger budget gains, which should be at most 10 ms.

| Stage, for the parties at 40 ms, budget 6,000: mean / p99 ms | 10,000 tx/s | 50,000 tx/s |
|---|---|---|
| A submission's oldest transaction waits for the node's share of the budget | 5 / 22 | 17 / 24 |
| Network, batch gap, log, and relay to the siblings | 59 / 89 | 72 / 128 |
| For comparison, a raw TCP round trip to the leader's VM (median / p99) | 40 / 47 | 41 / 48 |
| Replay | 3 / 15 | 8 / 32 |
| Wait for the siblings | 5 / 22 | 8 / 38 |

The stages come from `vinterdb_commit_stage_seconds`, whose buckets are 41% wide. One run of 52 s at 50,000 tx/s had three faults. It lost nothing: all 2,746,500 receipts matched the ledger.
Another 1,802 transactions timed out, and 699 had an unknown outcome.

| Fault | Longest time without a commit at one generator | Recovery |
|---|---|---|
| The log leader loses power | 0.9 s at the median generator, 1.7 s at the worst | The backlog was gone after 6 s |
| The busiest party's relaying node loses power, and restarts after 5 s | 1.4 s at its siblings; 2.05 s for its own clients, which ran on another VM | It opened its stores in 7 s and caught up in 8 s more. **That party's backlog remained after 31 s**: its worst latency had fallen from 10 to 5 s |
| A party is cut off for 6 s | 10.6 s at that party | Its nodes were current 7 s after the partition ended, and its backlog was gone after 14 s |

### 165 processes on one VM

`GOMAXPROCS=2 vinterdb dev --parties 40 --log-nodes 5 --cache-mib 32` fills the 32-core VM at about 1,000 tx/s, because it replays everything 160 times. That is what the latencies show,
on an instance with 9% steal time. Shortly before this commit, four runs of the first row on faster instances had a p99 of 408 to 1,155 ms.
At a05a6a1 it was 1,081 ms, with 14% steal time.

| `vinterdb bench` | tx/s | p99 ms | Lag p99 ms | Aborts |
|---|--:|--:|--:|---|
| `--rate 1000 --rows 2000 --connections 10000` | 1,110 | 2,687 | 1,294 | 0.3% |
| `--workload hot-prices --rate 300 --connections 1200` | 578 | 2,851 | 590 | 2.0% of FOR UPDATE transactions; each party committed 35 to 164 of them |
| `--workload hot-prices --prices 1 --locking-clients 0 --rate 500` | 504 | 218 | 463 | None, with all parties writing one row |

| Mean per node: 3 parties / 40 parties | Log node | Replica node | Verifier |
|---|---|---|---|
| CPU µs per transaction at 1,000 tx/s | 697 / 131 | 564 / 126 | 448 / 153 |
| Idle, percent of a core | 1.0 / 4.1 | 1.6 / 1.4 | 1.2 / 0.9 |
| Idle, bytes sent per second, gossip included | 3,354 / 26,158 | 2,075 / 2,184 | 1,124 / 2,700 |

A transaction costs less with 40 parties because batches are larger.
