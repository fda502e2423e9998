# Deciding differential mismatches

## Problem

About one seed in seven differed from MySQL 8.4, nearly always through a defect of MySQL. Each case needed a manual reduction, so a long run could neither pass
nor fail, and a rare defect of ours would have been lost among the others.

## Options

| Option | Result |
|---|---|
| Accept any of five MySQL optimizer settings | Left 11 of 80 seeds undecided, and skipped the statements that MySQL refuses. Removed |
| MariaDB for queries | It lacks `LATERAL`, and shares code and defects with MySQL. Not built |
| PostgreSQL for queries | Chosen. The generator writes nearly standard SQL, so a few textual rewrites translate it. Lowercase data replaces the collation |
| MariaDB for writes | Chosen, because PostgreSQL lacks their syntax |

A mismatch counts as MySQL's only if all VinterDB variants and the third server have the same outcome. A wrong translation therefore tends to fail the test.

Two things went wrong with MariaDB:

- It first repeated all earlier writes of a seed, and twice had other rows than MySQL and VinterDB before the disputed one. It now starts from MySQL's rows.
- It agreed with MySQL on `NOT (NOT (a <> ANY (query)))`, and both were wrong: in one row MySQL returns 1 for the predicate and 0 for its double negation.
  It now gets `0 = (p)` for `NOT (p)`.

## The defect that was ours

The optimizer applies one equality of an equality class to join each relation. `a = a` became a condition of the class, and could be the one applied, so the
real join condition was lost: a three-table join returned 8 rows instead of 2. The generated query had `x.a = x.id` on a derived table that selected one column twice.

The general generator needed about 200,000 queries to reach this, and an earlier run of that size had missed it. A generator of equality chains alone
finds it in each of its four default seeds, after 167 queries in total. A small generator for each optimizer rule is likely to find more than a longer run.

## The long run

3,738 new seeds gave 1,116,138 compared statements, of which 605,546 returned or changed rows. [testing.md](../docs/internals/testing.md) has the counts by verdict.
The test and the engine were fixed during the run: roughly the first 400,000 statements ran before the optimizer's fix. Three seeds compared nothing, because MySQL
refused a generated view. MySQL lost the connection on 24 statements.

| Seed | Statement | Verdict |
|---|---|---|
| 304025 | Join with `x.a = x.id` | **Ours**, see above. The seed now passes |
| 400056 | `UPDATE` with a double negation | MySQL's and MariaDB's. The seed now passes |
| 404019 | `UPDATE` that MySQL refuses with 1054 | MySQL's. It passes since MariaDB starts from MySQL's rows |
| 502016 | `DELETE` with a correlated `IN` | MySQL's: it deleted a row with `amount = -1.5` under `2.5 = amount`. In a second run it gave our result |
| 707010, 809022, 907034 (`-all-forms`) | Several windows over duplicate rows | Unspecified. Each window's values equal MySQL's, but which duplicate gets which value differs. The generator has since been limited to one such window per SELECT |

The 37 queries that reproduce the previous release's wrong answers also ran on a two-party network, and printed the same output as MySQL.
