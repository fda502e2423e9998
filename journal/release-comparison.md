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
