# Compiled plans beside the SQL library

One [engine](sql-sessions.md) has since replaced both paths.

The origin may spend 35 µs on a point statement and 150 µs on a five-statement transaction. The SQL library binds and
analyzes every execution, prepared or not.

Caching the library's plans was not built: they are mutable, hold subquery results, and lose their index when a literal
becomes a parameter. Deferred operations need our own expression form in any case. So `internal/sql/fastpath` compiles the
syntax tree to immutable plans that all connections share, and `sql.Config.DisablesFastPath` keeps the general path
available for comparison.

Server CPU per operation with prepared statements, from `BenchmarkOrigin` on one core with 16 connections and 100,000 rows.
System calls and garbage collection are included; submission, replay and receipts are not. Single runs on a heavily
loaded 8-core VM, so only the ratios and allocation counts are reliable.

| Operation | General, µs | Fast, µs | Allocations |
|---|--:|--:|--:|
| Point SELECT | 85 | 26 | 425 to 2 |
| Guarded UPDATE | 203 | 25 | 752 to 18 |
| INSERT with one expression | 397 | 23 | 2,011 to 15 |
| 200-row INSERT, as text | 3,662 | 347 | 12,517 to 1,050 |
| BEGIN, SELECT, UPDATE, INSERT, COMMIT | 1,189 | 110 | 3,219 to 33 |

In the transaction's profile 61% is socket system calls, three quarters of that in `write`, which on loopback includes
delivery to the client. Plan execution is 22% and allocation 7%, so transactions were not pooled.

On a live node under `trade`, plan execution is 11% of the CPU, half of it reads of the store, and SQL makes about a fifth of the allocated bytes.
Pooling only a transaction's scratch buffers (4c7bd0b) cut an UPDATE from 2,486 to 978 bytes and the transaction from 3,563 to 1,629.

## Decisions

- **Fall back instead of reporting.** On a failed conversion or an overflow, the statement is undone and runs again on the
  general path. MySQL's rare conversions and its error texts then exist once.
- **Repeated tuples collapse** in the template of an INSERT, so one plan serves every row count.
- **Bounds are exact unless rounded.** The conjuncts behind an index range are evaluated as filters only if a column cannot hold a bound, as in `id > 2.5`.
- **No statistics.** A join is accepted only if each table is looked up by an earlier one, and a full scan only if no filter
  touches the first column of an index.

## What was wrong

- "A scan ignores later writes, so an UPDATE can write while it scans." `WHERE n IN (0, 5)` opens two scans, and
  `SET n = n + 5` moved rows into the second. The differential test found it in 1 of 16 seeds (8abf816).
- A check on the argument count sent every collapsed INSERT to the general path. Results were right, so the differential
  test passed. The benchmark's allocation count showed it, and tests now assert which path ran (ddc6541).
