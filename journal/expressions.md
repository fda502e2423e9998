# One expression evaluator

## Problem

Three evaluators and five sets of conversion rules gave different results for one row: in 15 of 58 edge cases, `CHECK` disagreed with `WHERE`.
Replay needs operators that never change, and queries need about 200 functions that may.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| One tree for queries and replay? | `scalar` is the tree of the origin. `lower` translates a subset into `expr`, and both call the same arithmetic and `LIKE` | A format version on each node of one tree. Replay would link the parser, time zones and Unicode tables, and trust the origin's types |
| Types of parameters | Bind with the first execution's values, and record the assumptions in a `Signature`. Other kinds of values get another plan | Deciding types per row, which makes result metadata inexact |
| Errors | The first one stays in the context, and operators return only a value | `(value, error)` from every node |
| An operand that is compared several times | Copied up to 8 nodes, otherwise evaluated once | Limiting the copies. The limit missed nested row comparisons: 339 bytes of SQL took 1.5 GiB |
| A time in a stored check or default | A literal with an offset, so that the text has one meaning in every session and release | A zone in the schema, which needs a format version and puts the zone database into replay |
| JSON | Operations on normalized text, where a part is a substring | A tree, which takes tens of times the text's memory |

Two seeded property tests generate 20,000 expressions each over columns of every type, as assignments and as checks. For all that `lower` accepts, replay must
give the origin's result, or one of the errors after which a statement runs without deferral. `-expression-count` sets the number.
The first version had nine columns and one row, and so missed that replay [compared JSON as text](bugs/replay-compares-json-as-text.md).

## What MySQL does

The first sweep compared 34,812 results with MySQL 8.4. 226 differed, 76 of them in functions that other packages implement.

- **Wrong guess: a quotient has four more digits than its dividend.** That is only its display. MySQL truncates it to a multiple of nine digits and
  keeps those in arithmetic and comparisons, so `1 / 3 * 3 < 1` is true. MariaDB, the earlier reference, rounds first. Version 1 of replay has only a rounding
  division, but `(a - a % (b * 1e-9)) / b` is exact, so no new operator was needed.
- A grouped `SUM` of quotients rounds each term if MySQL uses a temporary table. VinterDB never does.
- Following MySQL for `price + '0.0001'` computed in `DOUBLE` and lost the last digits of a 21-digit amount. Drivers send decimals as strings, so those stay exact.
- The JSON value `false` is true in `WHERE` and false in `IF`.

MySQL is not a perfect oracle. Generated queries crash it, and each of its subquery strategies gives wrong results for some. So the differential test restarts it,
and at first reported a query only if VinterDB's result differed from MySQL's under five optimizer settings. Turning its optimizations off for good was worse:
without `derived_merge`, `IN` on a view often lost the subquery's condition.

About one generated statement in 2,000 still differed at first. Where a reduced case or an equivalent statement could be run, MySQL contradicted itself: an `UPDATE`
changed other rows than a `SELECT` with the same `WHERE` returned, and `MAX` over a frame that held 0 and `NULL` was `NULL`. The generator now omits most such forms.

A last run used the new seeds 100 to 179, with 300 queries and up to 300 writes each. Seven seeds had differing queries, and four a differing write. In five of the seven,
the tables or MySQL's own results for the parts confirm VinterDB's answer, and one was an internal error of MySQL. The other five have the form of a reduced MySQL defect,
a correlated `NOT IN` on a derived table that loses its condition, but were not reduced themselves. A [third server](differential-testing.md) now decides such cases.

## Speed

`BenchmarkEvaluation` on a 32-core VM, in ns per row, as the median of three alternating runs. None of these allocates, except JSON before the change.

| Change | Expression | Before | After |
|---|---|--:|--:|
| Skip ASCII characters that cannot match, without the collation | `LIKE '%special%requests%'` on 57 characters | 2,954 | 535 |
| Recognize a normalized document in one pass | `c ->> '$.port'` | 2,532 | 407 |
| Add and multiply small coefficients directly | `c * (1 - c) * (1 + c)` | 110 | 84 |
| The same | `SUM(c)` | 37 | 31 |
| Compare numbers of one kind and scale directly | Three comparisons of a decimal | 107 | 77 |

A node still costs about 10 ns. Evaluating batches of rows would remove most of that, and has not been tried.
