# Comparison with the previous release

The SQL engine, the commit path and contention scheduling were built for wide-area distances, and mostly timed on busy machines. These runs on the 32-core VM
ask what they cost without network delay. [Performance](../docs/reference/performance.md) has the commands.

## f674e1a against 251c29d

Alternating runs on one instance, in order.

| Figure | f674e1a | 251c29d | Ratio of medians |
|---|---|---|--:|
| `trade` at 50,000 tx/s: p99 ms | 53.5, 55.8, 66.0 | 71.2, 87.6, 86.5 | 1.55 |
| Replica µs | 56.1, 55.7, 58.3 | 65.9, 67.9, 68.0 | 1.21 |
| Log µs | 7.5, 7.2, 7.9 | 11.0, 11.3, 11.2 | 1.49 |
| Verifier µs | 14.1, 14.1, 15.2 | 15.8, 16.3, 16.3 | 1.16 |
| Steal time, % | 0, 0, 5 | 0, 0, 2 | |
| `trade`, closed loop: tx/s | 64,450, 69,079, 64,239 | 57,115, 57,478, 50,639 | 0.89 |
| Steal time, % | 0, 1, 11 | 0, 0, 6 | |
| `oltp_read_write`: tx/s | 3,769, 3,275, 3,017 | 2,114, 2,135, 1,956 | 0.65 |
| Steal time, % | 1, 11, 20 | 1, 1, 5 | |
| Replay, 8 per signature: thousand tx/s | 294, 294, 265 | 250, 257, 256 | 0.87 |
| 3 per signature | 243, 213, 213 | 228, 256, 241 | 1.13 |
| With constraints, 8 per signature | | 121, 125, 108 | |
| With constraints, 3 per signature | | 131, 111, 120 | |

No cause was isolated. The verifier's figures show that replay explains only about 2 of a replica node's additional 12 µs. Two guesses are untested: that
shorter batch gaps and more submissions cost the rest, and that `oltp_read_write` now waits for slots and locks that barely lower its aborts, from 42% to 36%.
[Application SQL](application-sql.md) later confirmed the slots.

## f674e1a against 3d14f33

By then, [two causes](commit-path.md#what-the-short-runs-had-hidden) were fixed: heap prefaulting had been removed, and siblings acknowledged batches on arrival. We expected the regression to be gone.
These are alternating runs on one instance without AVX-512 IFMA, in order, each with under 2% steal time. Each commit used its own generator, and all checks passed.
The first run of f674e1a was also the first on the newly started VM.

| Figure | f674e1a | 3d14f33 | Ratio of medians |
|---|---|---|--:|
| `trade` at 50,000 tx/s: committed | 50,349; 50,067; 50,010 | 50,010; 50,039; 49,943 | 1.00 |
| p50 ms | 42.8; 24.7; 22.0 | 23.0; 18.7; 18.8 | 0.76 |
| p99 ms | 151.6; 70.1; 63.0 | 75.8; 59.4; 67.1 | 0.96 |
| p99.9 ms | 186; 109; 95 | 111; 96; 107 | 0.98 |
| Replica µs | 66.3; 62.0; 59.9 | 68.8; 66.6; 66.2 | 1.07 |
| Log µs | 9.4; 8.4; 8.2 | 12.8; 12.2; 12.1 | 1.45 |
| Verifier µs | 20.9; 15.8; 15.3 | 17.4; 16.1; 16.1 | 1.02 |
| `trade`, closed loop: tx/s | 54,783; 64,444; 67,769 | 51,811; 56,057; 58,845 | 0.87 |
| p50 ms | 43.8; 37.1; 35.6 | 40.2; 37.6; 36.9 | 1.01 |
| p99 ms | 102.9; 85.0; 80.4 | 117.2; 107.0; 99.8 | 1.26 |
| Replica µs | 64.5; 55.5; 52.4 | 71.3; 67.0; 63.8 | 1.21 |
| Log µs | 9.5; 7.4; 6.7 | 12.7; 11.3; 10.5 | 1.53 |
| Verifier µs | 21.3; 14.9; 14.1 | 19.9; 17.0; 16.3 | 1.14 |
| The million rows of `scripts/features.py`, on 24 cores: import, s | 4.78; 4.89; 4.96 | 6.30; 6.83; 6.30 | 1.29 |
| Its filtered `SUM`: median ms of three | 122; 129; 136 | 122; 131; 114 | 0.95 |
| Its join: median ms of three | 196; 213; 222 | 820; 1,031; 788 | 3.85 |

The latency at 50,000 tx/s is back, but the peak is not. A saturated replica node still uses 11.5 µs more, of which the verifier's figures attribute 2 to replay.
The log nodes' extra time fits the guess of more batches and submissions, which remains untested. Pacing is the likely cause of the slower import, but was not isolated either.

The join's plan built a hash table of the large table, which the [report benchmarks](report-speed.md) had not exposed. bfee24c fixed that. In three alternating runs on 4 cores
of a busy 8-core VM, the medians were then 342, 421 and 304 ms, against 321, 380 and 497 for f674e1a.

The figures for `trade` beside Galera, single statements, proofs, forks and a million rows in [Performance](../docs/reference/performance.md) are from e59a155, and those for `tpcc` from 3d14f33.
An earlier run of the origin benchmark, with 12% steal time, gave 16-18.6 µs per statement and 21 for the text `UPDATE`. On the 8-core VM all took 12-16 µs.

### `tpcc` with steal time

These runs preceded 3d14f33. Each cell has one run on each of two instances. Steal time averaged 18% and 15%, and varied widely between runs.

| Connections | VinterDB tx/s | p99 ms | Aborts | MariaDB tx/s | p99 ms |
|--:|--:|--:|--:|--:|--:|
| 12 | 1,278; 666 | 27; 50 | 0.2-0.6% | 811; 1,158 | 40; 31 |
| 24 | 2,455; 2,457 | 29; 28 | 1% | 711; 1,315 | 83; 43 |
| 36 | 1,610; 1,823 | 82; 69 | 1% | 629; 1,222 | 127; 68 |
| 48 | 3,155; 1,977 | 57; 98 | 1.3% | 772; 1,171 | 128; 80 |

The extremes of VinterDB on other instances were 3,634 tx/s at a p99 of 33 ms on a quiet one, and 555 at 139 ms with about 100% steal time.

## Other runs

| Commit | Run | Result |
|---|---|---|
| b66add7 | `tpcc` beside MariaDB | With 12 connections, a writing transaction takes about 12 ms against 8. Throughput still rose at 96 connections, the most that we tried |
| | `tpcc` at 30 ms | 2,026 writes/s with 0.3% aborts. Removing the deliveries' aborts gained no throughput: another instance had 2,091-2,200 before |
| | `trade`; `mixed`: p50/p99 ms | Offer 43/74; 43/74. Price update 41/59; 43/118. Uncontended insert 40/59; 41/62 |
| | `oltp_read_write` with 24, 64 and 128 connections, at 60% steal time | 569, 914 and 1,189 tx/s. MariaDB: 2,592, 1,166 and 559 |
| 251c29d | `oltp_read_write` with 24 connections, at 7% steal time | 793 tx/s with a p99 of 101 ms. MariaDB: 2,073 and 36 ms |

## A failed run

The reports and a `BATCH LIMIT 5000` update of ten million rows, beside `trade` at 5,000 tx/s, ran at once on half of the cores each, with about 22% steal time.
A timeout of 250 s, which included loading, ended the run and lost the update's output. The reports reached Q9, with equal results and 4 pinned cores for each server:

| ms | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 | Q7 | Q8 | Q9 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| VinterDB | 540 | 29 | 408 | 202 | 221 | 389 | 413 | 394 | 425 |
| MySQL 8.4 | 2,493 | 31 | 603 | 324 | 477 | 315 | 250 | 1,062 | 1,074 |
