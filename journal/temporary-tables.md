# Temporary tables

## Problem

A party could not join its own data with shared tables. `CREATE TEMPORARY TABLE` gave 1235, and `ENGINE=MEMORY` was accepted with a note and published the rows: in a trial a supplier read the buyer's costs.

## Storage

| Option | Verdict |
|---|---|
| A virtual table with its own INSERT, UPDATE and DELETE | Not built. It repeats upserts, joined updates, `LOAD DATA` and index selection |
| A transaction that never commits | Not built. It counts 384 bytes a write and has the ledger's limits |
| B-trees with the shared encodings, under the ordinary scan and writer | Chosen. One branch in `readSpan` and one in each of the writer's three methods |

The risk of the choice is code that reaches the snapshot without passing those branches. The tests found two such paths: `COUNT(*)` took the snapshot's row count and returned 0,
and a deferred upsert ran on a read-only transaction, because a walk of the syntax tree had missed the target's name. Deferral now ends when binding finds the table.
A test that runs 3,000 random statements on a shared and a temporary table then found that a failed `CHECK` preceded a duplicate primary key, which changes what an upsert does.

Rollback uses an undo log, because the memory that a copy-on-write snapshot retains cannot be counted. The tables share the pool of user variables, so a node's total does not grow.

## What a writing transaction publishes

A join looks a shared table up by the temporary table's values, and the ledger would show those keys, also the absent ones.

| Option | Verdict |
|---|---|
| Publish the keys | It leaks by default |
| Treat every temporary column as confidential | A join of 1,000 rows with 3 million becomes a full scan, also in a report, and a staging table needs `DISCLOSE` on each column |
| Keep the plan, and record a read of the whole shared table | Chosen. That join takes 2 ms. It costs conflicts on busy tables, which `ledger_publish_conditions` trades back |

`LEDGER_HISTORY(table, key)` records its key outside the plan's tables, and needed the same rule.

Confidential marks are per column and only rise. A statement can read the column that it raises (`SET a = price, b = a`), so planning repeats until no mark changes.

The grammar has no table options without a column list, so `CREATE TEMPORARY TABLE t ENGINE=MEMORY SELECT ...` was a syntax error until `scripts/check_tools.py` tried it. The parser now removes that option.

## Measurements

One run each, on a development network with one party, on a busy 32-core machine. The shared table has 3 million rows.

| | Time |
|---|--:|
| `CREATE TEMPORARY TABLE ... SELECT`, 3 million rows of 2 columns, buffered | 3.1 s |
| The same with 2.5 million rows of 5 columns, streamed, from cold storage | 3.1 s |
| Join of 3 million temporary rows with the shared table | 0.65 s |
| Sum of 3 million temporary rows, on one core | 0.22 s |

Buffering charged 32 bytes a value to the statement, so the second copy could not have fitted in its 512 MiB.
Ordinary statements allocate the same and take the same time within the noise. `BenchmarkStatement`, text protocol, tenth percentile, three alternating runs before and after this and the changes in [reporting-tools](reporting-tools.md):
a read took 2.22-2.33 and 2.20-2.21 µs, an update 5.56-5.76 and 5.73-6.32 µs, and an insert 7.25-7.50 and 7.31-7.82 µs.
