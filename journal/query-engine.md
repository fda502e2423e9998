# The query engine

A review against MySQL found 18 kinds of wrong answer, 14 of them in go-mysql-server's binder and plan rewrites. Most had one of two causes:
columns were matched by name or text, or a rewrite moved a condition and the meaning of its column offsets changed. Planning also took 11 s
for a join of 12 tiny tables, and three IN lists on one key exhausted memory. [sql-sessions](sql-sessions.md) covers the library's removal.

CPU times below are from a loaded 8-core VM, where runs vary by up to a factor of two. The data is that of `test/reports` at a million rows.

## Decisions

| Decision | Alternative, not built | Reason |
|---|---|---|
| One flat row per statement, with a slot for every column | A row per operator, with offsets | An expression means the same wherever it moves. Correlation, `LATERAL` and lookup keys need no mechanism of their own |
| The bound plan runs as it is | Separate logical and physical operators | It is an oracle for the optimizer that costs no code |
| One join operator, which runs its right side for each left row. A hash table is a right side that stores its rows | Hash, lookup, semi and anti joins, with rules that turn subqueries into them | Several of the wrong answers came from such rules. A correlated subquery is planned like the right side of a join, so it gets lookups and hash tables without being rewritten |
| Operators push rows into closures, which are pooled with the plan | Iterators, or batches of columns | Short statements come first. In a long scan, storage takes 60% of the time and decoding 20%, so vectors could gain little |
| The only statistic is the binary logarithm of each table's size | Histograms, or probing ranges with the parameters | A cached plan would depend on which statement a node ran first, and so would the rows of a `LIMIT` without `ORDER BY`. Replicas must agree |
| A beam search over left-deep join orders, exhaustive up to 7 tables | Dynamic programming | A join of 61 tables plans and runs in about 10 ms |
| Index lookups whenever an index fits. The executor caches the table once lookups are frequent | Choosing a hash join by estimate | A wrong estimate would make a transaction read, and conflict with, a whole table |
| Workers send bounded batches that are merged in index order | The earlier rescan of a partition that fails or grows too large | It needs no guess about how much a query reduces its rows. Floating-point sums are not merged, because the result would depend on the partitions |

## What each change gained

| Change | CPU ms before | After |
|---|--:|--:|
| Deriving a condition for each table from an `OR` over several (Q19) | 3,311 | 44 |
| Transitive equalities, together with measured costs for seeks and secondary rows (Q5) | 2,425 | 488 |
| The cache of lookups (`unsettled_invoices`; Q16) | 4,449; 212 | 2,143; 151 |
| Emitting groups when the scanned key changes (Q13; Q18) | 635; 866 | 709; 796 |

The last one gains no time. It stays because it bounds the memory of a `GROUP BY` on a key.

Short queries cost about what they did on the fast path that this engine replaces. In five alternating runs of `BenchmarkOrigin`, a point query took 20-26 µs of CPU
against 17-23, ten rows 24-36 against 26-37, and a sort of 100 rows 78-108 against 75-110. A loss of up to a fifth would be hidden by that noise.

## Wrong guesses

- **A secondary index row costs three scanned rows, and a seek four.** Profiles suggested about five and six.
- **32 MiB is enough for the cache of lookups.** A table of 500,000 narrow rows exceeded it, after most of the work was done.
- **Splitting the first table of a join is enough.** Q5, Q7, Q8 and Q21 start with one or two rows, so any scan of an inner join can now split.
- **Any usable index beats a hash table.** `a.region = b.region AND a.id < b.id` chose the range on `id`, and was quadratic.
- **A derived table or scalar subquery rounds a quotient.** MySQL rounds only where it stores the rows, so the binder imitates its rule for merging derived tables.
- **Two output columns can share a slot.** `ROLLUP` makes one of them NULL and not the other. Optimized and unoptimized plans agreed on this mistake; only MySQL showed it.

## MySQL as an oracle

Generated queries found no difference between optimized and unoptimized plans in over 200,000 runs. Against MySQL 8.4.2, 33 of the first 20,000 differed even after
a second opinion from MariaDB or from MySQL with its rewrites off. Those that could be judged by reading were defects of MySQL, and some queries crashed it.
`querygen.Generator.AvoidsMySQLDefects` lists the forms. MySQL also seems to round the constant of `int_column = 0.5` in some outer joins, and to ignore `DISTINCT`
or `GROUP BY` in an `EXISTS` with `OFFSET`. None of these is imitated.

With every threshold of parallel scans, cached lookups, early groups and top-N sorts set to its minimum, 15,000 generated queries returned the same rows in the same order.

## Left

[Report speed](report-speed.md) has the later changes and timings. A row costs about 300 ns in storage, and no index is covering, so MySQL needs less CPU for most scans and index joins. Sorting and window functions
run on one core after a parallel scan. Nothing spills to disk. The reports have not been timed on an idle machine.
