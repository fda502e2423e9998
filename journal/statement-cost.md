# The cost of a short statement

## Problem

A replica node of the busiest party spent 8.4 µs per transaction of the network on executing SQL and reading rows, and 1.5 of the 4.7 round trips of a write
and a read carried only `SET idempotency_key` or `BEGIN`. The plan was to specialize point reads and single-row writes, for an estimated 3.5 µs, and to remove those round trips, for 3.4.

`perf` on a node with 8,000 writes and 8,000 reads a second, constraints and 1,000 connections, showed another order. Of 103 µs in commands, per write and read:

| Part | µs |
|---|--:|
| The idempotency key: encrypting the record 6.8, looking the key up 6.4, the fingerprint 4.9, encoding the record 0.9 | 19 |
| Reading rows by primary key | 7.3 |
| Ordering, without the wait | 7.6 |
| Building index spans for point reads, which a specialized path removes | 1.0 |

The guess that the generic operators were expensive was wrong: they are built once and pooled.

## Each change by itself

`go test ./internal/sql/engine -run '^$' -bench Statement -benchtime 20000x` repeats recorded commands without system calls, submission and replay. Each write has a hinted key,
a policy check and, for the insert, a unique key and a foreign key. The transaction is the three statements and `COMMIT`. The figures are µs at the fastest decile of
samples of 200 commands, as the median of six runs on a shared Zen 4 VM. Changes that do not concern a statement moved it by up to 0.07 for a read, 0.3 for a write and 0.4 for the transaction. One intermediate commit, which is not shown, was disturbed by a third.
Each row includes those above it. A cell has the prepared and the text form.

| Change | Point read | Update | Insert | Transaction | Allocations per transaction |
|---|---|---|---|---|--:|
| Before | 2.09, 3.08 | 7.5, 8.9 | 10.6, 13.0 | 21.0, 28.6 | 66 |
| Cache a statement's encoded tokens for its fingerprint | 2.08, 3.06 | **6.8, 8.1** | **9.2, 11.5** | **19.0, 26.5** | 64 |
| One AES key per 16,384 heights, and a constant for the usual info text | 2.09, 3.06 | **5.1, 6.4** | **7.6, 9.7** | **16.8, 23.2** | 41 |
| Look a key up once per height, and the ledger's time once per node and height | 2.05, 3.03 | **4.6, 5.9** | **7.2, 9.4** | **14.7, 21.1** | 33 |
| Reuse the inputs of policy checks and the snapshot's context; no iterator for an absent unique key | 2.08, 3.02 | 4.5, 5.9 | **6.2, 8.4** | **13.0, 18.7** | 21 |
| Assign usual parameters without their types; parse short integers directly | 2.06, 2.92 | 4.6, 5.9 | **5.8, 7.9** | **12.5, 17.5** | 21 |
| Cache the encoded column definitions | **1.79, 2.66** | 4.5, 5.7 | 5.7, 7.6 | 12.3, 17.3 | 21 |
| Classify each word of a text statement once | 1.79, **2.34** | 4.5, **5.5** | 5.6, **7.2** | 12.1, **16.1** | 21 |
| Pool the transaction of an autocommit query | **1.69**, 2.35 | 4.5, 5.5 | 5.9, 7.2 | 12.2, 16.1 | 21 |
| Read a constant primary key without spans | **1.58, 2.19** | 4.5, 5.5 | 5.7, 7.2 | 11.8, 15.9 | 21 |
| Prefetch the prepared statement; read short integers bytewise | 1.58, 2.17 | 4.5, 5.4 | 5.6, 7.1 | 11.8, 15.8 | 21 |
| Saved | 24%, 30% | 40%, 39% | 47%, 45% | 44%, 45% | |

The benchmark has one connection and a constant height, so it overstates the gain of the lookups and cannot show that of the prefetch. The mean time, which includes the collector,
was tried first. It varied by a third between runs, even on a VM that ran only 13 copies of the benchmark, and could not separate the last six changes.

## On a node

`vinterdb bench --rate 8000 --connections 1000 --rows 50000 --constraints` against one replica node, in six runs of 10 s. The five variants ran side by side on six cores each.
At this rate the node's total is dominated by system calls and by waking and polling, so only the differences count.

| | Replica node's CPU µs per write and read: median | Range |
|---|--:|--:|
| `SET idempotency_key` and `BEGIN` as statements | 359.5 | 353.6-365.7 |
| [Hints](transaction-hints.md) | 348.2 | 343.3-355.8 |
| The first four changes above | 341.1 | 331.1-347.9 |
| The other six, against 340.6 for their parent commit | 339.4 | 334.0-342.1 |

The last gain is within the noise. In `perf`, the time in commands fell from 103 to 74 µs with the hints and all changes, and the key's part from 19 to 6.1.

## Rejected without a prototype

| Option | Reason |
|---|---|
| A cheaper fingerprint, such as a hash of a cached digest and the parameters | A retry can reach the previous release, so both forms would have to stay. What remains is one SHA-256 of 0.15 to 0.45 µs |
| One key per process with a counter as the nonce | A cloned or restored virtual machine would repeat nonces. Random ones take 0.16 µs |
| No lookup of the key at `COMMIT`, which replay repeats | It saves 0.6 µs on a node, but a duplicate's writes would be published as an aborted transaction |
| Separate executors for single-row writes | They would repeat the rules of `txn` and `dml`. The layers that they bypass take 7% of an update |

## What stands in the way

The profile is flat. In the update, evaluating the deferred write takes 13%, building the body 10%, encrypting 9%, reading the row 8% and allocating 9%. On a node a part costs about four times
as much as in the benchmark, 1.8 against 0.5 µs for the encryption, because a thousand connections and replay evict its code and data. There the socket calls take 36 µs beside the 74 in commands.
