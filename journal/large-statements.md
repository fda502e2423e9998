# Statements of any size

## Problem

A transaction holds 100,000 writes, and a smaller one that scans a changing table loses every conflict: with 40 updates per second on a
million rows, `DELETE ... WHERE amount < 3` never finished.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| Repeat the statement with `LIMIT n` | An UPDATE whose rows still match never ends, and each round scans from the start |
| Ranges of the primary key with n matches each | With a selective condition one range covers most of the table, and the conflicts return |
| Ranges of n stored rows | Ignores indexes, so it visits the whole table |
| Stream the matching keys from one snapshot, and run the statement on lists of n keys | Any access path, a bounded amount of memory, and only point reads |

## What the first version got wrong

- A TIMESTAMP key came out of the query in UTC and went back as a local time, so in another time zone no row matched and the statement
  reported success. A test that compares batched with atomic statements for eleven key types found it.
- `(a, b) IN (...)` compared each row with each tuple. Updating 20,000 rows took 4.6 s, against 0.4 s with a one-column key, and 0.6 s with a
  binary search. These are single in-process runs on a heavily loaded 8-core VM, pauses included.
- The key query took the node's shared scan workers and kept them for the whole statement. It now runs serially.

## Under load

Single runs with two parties on an 8-core VM whose load average was 20 to 50. The second party sent up to 40 random updates per second.

| Statement | Result |
|---|---|
| `BATCH LIMIT 5000 DELETE ... WHERE amount < 3`, 600,000 rows | 119,859 rows in 4.9 s |
| `BATCH LIMIT 5000 UPDATE` of 600,000 rows | 35 s |
| `BATCH LIMIT 20000 UPDATE` of 10,000,000 rows | Ended by `KILL QUERY` after 340 s. The error reported 9,160,000 rows, and exactly that many were updated once |

## Dumps

A dump limits the bytes of an INSERT, not its rows, and cannot be told to add a prefix. Splitting every large INSERT would silently give up
atomicity, so only one that exceeds the limit is split, and only under `unique_checks = 0` or `LOCK TABLES ... WRITE`.
