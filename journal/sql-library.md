# Using go-mysql-server

The library has since been [removed](sql-sessions.md).

The plan was to implement the library's storage interfaces and let it execute everything. It now only plans and runs queries (463e2ed),
with many of its operators replaced (40ff305). A wrong value that reaches the ledger is signed by every party and stays there.

## Defects

The first ones came from reading its source. We guessed that queries were otherwise sound. They were not: generated statements compared
with MariaDB (6102479) kept finding more.

| Area | Defect |
|---|---|
| Writes | `UPDATE` clamped out-of-range values and skipped changes of case. `CHECK` ran before conversion |
| Arithmetic | `BIGINT` wrapped. `SUM`, `GREATEST` and decimal plus string used doubles. `FLOOR` modified its argument. A cast to scale 0 kept the fraction |
| Comparisons | A literal was rounded to the column's type, also in `IN` subqueries. `NOT IN` mishandled NULL |
| Collations | Ignored by `DISTINCT`, hash joins, `UNION`, `INTERSECT` and `EXCEPT` |
| Aggregates | `COUNT(NULL)`, the default window frame, and `GROUP_CONCAT` with several arguments were wrong |
| Strings | `LPAD` and `LOCATE` counted bytes. Dates and `ENUM`s became the wrong text. JSON lost the digits of large numbers |
| Plans | Join reordering dropped conditions or outer joins. A sort was removed for an index of a join's inner side. `EXISTS` as a join lost aggregates and `LIMIT`. `UNION` applied `OFFSET` before sorting |
| Times | `TIME` had no fraction digits, and its functions and intervals wrapped at 24 hours. A cast to a number gave 0 for a time, the year for a date and Unix seconds for a `DATETIME` |
| Other functions | Of 163 expressions tried once beside MariaDB, 12 more had a wrong value, such as `SIGN(0.45)`, `MAX` of an `ENUM`, `INSTR` under a collation and `WEEK` in mode 3. `testdata/functions.txt` has them |
| Names | `SELECT MIN(t.id), MIN(t.id) AS total` was refused as a use of the first column's name |
| Grammar | `AND CHAIN`, `SET NAMES ... COLLATE` and `PARTITION` were parsed and discarded |

`internal/sql/override` replaces operators in the syntax tree before binding, so the library needs no fork.

One defect was ours. `SET`, `VALUES` and `LOAD DATA` evaluated their expressions on a row of another width than that of `DUAL`, for which they were planned.
A subquery then read the column next to the right one: usually an error, but `SET @a = (SELECT ...)` and `REPLACE ... VALUES ((SELECT ...))` could store NULL.
The generator has subqueries only in queries and conditions, so it never found that.

MariaDB is not a perfect reference. With an index it rounds a decimal to the integer column that it is compared with, and it gave wrong
answers for row comparisons on the NULL-extended side of a join. The generator avoids those cases.

A run of 32 seeds with 1,500 writes each had two upserts that affected 0 rows here and 1 in MariaDB 10.11.19. The defect is MariaDB's and
reproduces on it alone: with `d INT DEFAULT 7` and a row whose `d` is NULL, `ON DUPLICATE KEY UPDATE d = d` reports 1, the count of an insert.
It reports 0 without the default, or on MyISAM. We keep 0, because applications take 1 to mean that a row was inserted. The generator still
produces these statements, and the test expects 0 when MariaDB reports 1 while its row count stays the same.

## Sweep of all functions

At that rate of defects, the untested functions had to have more. `TestFunctionsReturnMariaDBValuesOrFail` applies expression templates to 19 columns
and about 45 literals. In its first run, 306 of 460 templates had a value that differed from MariaDB's. Some of those were MariaDB's own defects.

| Cause | Examples |
|---|---|
| Arguments are converted by the Go type of their value | A `DATE` became Unix seconds, an `ENUM` its index, a `VARBINARY` a big-endian number, and the number 20240229 no date |
| Expressions are identified by their text in lower case | `MAX(DATE_FORMAT(d, '%M'))` returned the value for `'%m'`. The text of `NTILE` omits its argument |
| Result types | `COALESCE(-0.45, 1.5)` was -0.5. `REVERSE(1000)` was an integer, and `CURDATE() + 0` no date number. `IF` turned NULL into the JSON null |
| Overflow | `ABS` of a `TINYINT`, `FLOOR(1e30)`, `POW`, `BIT_COUNT`, `INET_NTOA`, casts to `DECIMAL`, and `DATEDIFF` and intervals beyond 292 years |
| Bytes for characters, or the reverse | `CAST` to `CHAR(n)`, `REGEXP_INSTR`, and `LEFT`, `RIGHT`, `SUBSTRING`, `REVERSE` and `ORD` of binary strings |
| Dates | `STR_TO_DATE` ignored PM, `%y` had one digit in 2000, `FROM_UNIXTIME` rounded, and `EXTRACT` wrapped a `TIME` |
| JSON | `JSON_SET(JSON_OBJECT('a', 1.5), ...)` stored `null` for 1.5. A missing index inside a path appended to the array. `JSON_UNQUOTE` removed backslashes |
| Aggregates and windows | `GROUP_CONCAT` omitted empty strings. `JSON_ARRAYAGG` of no rows was `[]`. One NULL key made `RANGE` frames wrong |
| `RAND` | With a seed it was constant. As the operand of `CASE` it was evaluated for each branch |

Patching functions one at a time, as before, would have left most argument types wrong. `functionGroups` instead declares the parameter kinds of each
function, and the arguments are converted before the library sees them. It is also an allowlist, so a function that a later library version adds is refused
until a test compares it. Common functions that were still wrong were reimplemented, and rare ones are refused.

`BETWEEN`, `IN`, `<=>`, `NULLIF`, `FIELD` and `CASE` with an operand copy that operand for each comparison. Nested 15 deep they took 0.3 to 0.8 s on a loaded
8-core VM, and `<=>` exceeded a test timeout of 70 s. `checkRepeatable` limits the copies.

The grammar discards the keyword of `DATE '2024-01-31'`, so the binder cannot tell it from a string. Such a literal is refused as a number.

## Join planning

The library assumes that an index range holds half of its table, and so scanned 100,000 rows to join ten. `relation.Coster` counts up to 200
index entries instead. Indexes also declare their order now, which removes sorts.

Times are in µs, from single short runs of `BenchmarkQueries` without the fast path. The 8-core VM had a load average of 30 to 54, so
differences below a factor of two are noise.

| Query | Library's costs (f872b45) | Ours | MariaDB |
|---|--:|--:|--:|
| Join from one key | 339,105 | 694 | 250 |
| Join from a secondary index | 129,005 | 845 | 327 |
| `IN` subquery | 133,236 | 1,050 | 285 |
| Newest rows of a key | 9,930 | 294 | 164 |
| Join of both whole tables | 167,803 | 159,644 | 164,218 |
| Group 100,000 rows | 77,416 | 64,472 | 33,133 |
| Filter 100,000 rows | 127,433 | 113,315 | 32,819 |
| Top rows of 100,000 | 136,686 | 202,812 | 42,234 |

Full scans remain about two to five times slower than MariaDB's.
