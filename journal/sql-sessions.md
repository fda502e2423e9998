# Sessions and writes on one engine

go-mysql-server caused 14 of 18 known kinds of wrong answer despite 4,700 lines of overrides, and cost 1,189 µs per transaction against
110 µs on our own fast path. Which path a statement took was visible: `price * 0.5` was deferred and `price / 2` was not. Guarding the
library further was tried first (a494cee). It could only refuse 8 of those kinds, and it made every `EXISTS` a loop. So the library, the overrides and
the fast path were all replaced. This entry covers the sessions and the writes.

## The plan cache

A text statement becomes a template with placeholders. Binding types each placeholder by its first value, and the plan records what it
assumed: parameter types, the types of user variables, three settings and the catalog. A statement keeps up to 8 plans.

| Option | Why not |
|---|---|
| Type a placeholder by its context, as the fast path did | `price > 1.005` and `code = 5` need the literal's own type. The fast path fell back to the library for those |
| Type every placeholder of an `INSERT` | Each pattern of NULLs and scales would be a plan. A whole cell is converted when it runs, so a multi-row `INSERT` has one plan for any row count |
| Replace all literals | A literal can be a column's name or position, or has to equal its repetition in `GROUP BY`. Those stay in the text |
| Prove that the scanner agrees with the grammar | Instead, a template that fails to parse or bind runs again as written. Errors then quote the client's text |

A prepared statement holds its cache entry weakly, so 10,000 connections cannot keep more plans than the cache allows.

Server CPU in µs and allocations per operation, from `BenchmarkOrigin` with prepared statements. These are single runs on a loaded
8-core VM, so differences of 10% are noise.

| Operation | Fast path | One engine |
|---|--:|--:|
| Point SELECT | 17.8, 2 | 15.4, 1 |
| Guarded UPDATE | 17.4, 6 | 19.3, 5 |
| INSERT | 14.3, 5 | 16.2, 4 |
| Range of 10 rows | 27.5, 7 | 26.6, 4 |
| BEGIN, SELECT, UPDATE, INSERT, COMMIT | 81.8, 14 | 87.2, 11 |

On the same VM, `trade` at 3,000 tx/s with one party cost the replica node 348, 305 and 307 µs per transaction before (26cd812), and 330, 304 and 366 µs
after (a97af92), in alternating runs. The verifier, which runs no SQL, varied in step: the ratio of the two was 3.8 to 4.0 before and 3.8 to 3.9 after.

## Statements of ORMs

5,105 statements of Django 3.2 and ActiveRecord, connection set-up included, were captured from MariaDB's general log and replayed over one connection.
61 of them needed planning. On the loaded VM, queries and writes inside a transaction took 0.6 to 1.25 times MariaDB's round trip (first quartiles), and a join with
`ORDER BY ... LIMIT` 0.04 times. A commit, which passes through a log node, took 2.4 ms against 0.9. Two gaps were in the engine:

- Django names every savepoint anew. Each was parsed (188 µs against 60) and evicted a useful cache entry. The template now takes the name out.
- Its prefix search is `LIKE BINARY`, which scanned the whole table. It now reads the index range of the prefix.

## Deferral is an optimization

Every write plan can run as ordinary reads and writes. The deferred form is tried first, and an execution that it cannot serve rolls back to the start of
the statement and runs the ordinary form. `engine.Config.DisablesOptimizer` turns off deferral and all rewrites, which gives tests an oracle.
Falling back for single rows was rejected: in autocommit, replay's count replaces the origin's, and it does not count the unchanged rows of ordinary writes.

## Thresholds

The first release published every literal of a deferred condition, a buyer's price limit included. Whether a literal is harmless depends on the
values, so planning lists the candidates and each execution judges them: zero, equal to the row's value under `=` or `IN`, or a term of
an assignment to a column that the same condition reads. Equality under `<=` does not count, because it would reveal that the price is the limit.
A withheld conjunct becomes a read of its own columns; the other conjuncts and the assignments stay deferred.

The row's value is peeked without recording a read. That is safe because it only selects between two plans with the same effect.

A range's bounds are widened when the body is encoded, not when the range is scanned. Read-only transactions then pay nothing, and one place covers all operators.
The widening stays inside the columns that the range fixes; otherwise a scan of one district's orders would conflict with inserts at the end of the previous district.

## Lookups

Joins and subqueries become lookups by flattening the unoptimized plan, so views, derived tables and all join syntaxes need no cases of their own. A write with lookups
that matches nothing on the snapshot falls back to ordinary reads. It then takes no place in the ledger, and every published equality is one that held.
The price is a gap in `AUTO_INCREMENT` values, because the row's key is allocated before the prediction.

An upsert on a unique key beside a generated ID is the usual form of ORMs. Replay could merge it, but the client would then get the ID of a row that was never inserted.
So the origin reads which row is the duplicate and defers only the assignments: the first insert can conflict once, and later increments cannot.

A wrong guess: a deferred write runs no query, so it did not record the views that it had expanded. An existing test of view isolation found that.
