# Scans, aggregates and large updates

A filtered sum, GROUP BY and a top 10 over a million rows took 3-4 times MariaDB's time, and an UPDATE of 50,000 rows 4.5 times.
The sum and GROUP BY ran on the general path, where reading the rows was a quarter of the time. The rest was boxing and the library's
expressions. The UPDATE began on the fast path and fell back once it had collected 1 MiB of keys.

Timings are from a loaded 8-core VM, where runs vary by up to 60%, unless they name the 32-core VM.

| Change | Gain |
|---|---|
| GROUP BY, AVG and full-scan aggregates on the fast path (3e2fcba). An aggregate's result gets a slot like a column, so sorting, DISTINCT and LIMIT need no second form | From 0.75-1.2 to 0.4 µs per row, and from 2-7 allocations per row to none |
| One pooled buffer for sorted rows, 8-byte key prefixes, and no filters that the bounds enforce (3e2fcba) | DISTINCT and ORDER BY of 100 rows: 227 to 8 allocations; 171-206 to 102-115 µs with the rows below |
| Collation keys translated in place (3b69a11) | 277 to 133 ns for 120 characters |
| A scan reads up to 32 index entries ahead and prefetches their versions (ad0001c) | On the 32-core VM, per row of a 100-row range: 942 to 538 ns with a fifth of the rows updated, and 2,153 to 1,342 ns on a secondary index |
| A scan skips the previous overlay once the LSM has it (fd0770f) | 377 to 307 ns per row of recently loaded data, best of four; nothing measurable on sysbench |
| UPDATE writes while it scans, reuses the scanned row, and keeps rows that arrive in key order without a map (cd656b1) | 2.6 to 1.5 µs per row at the origin, from the last two |

## Not kept

- **Prefetching every eighth of consecutive versions** gained nothing over the CPU's own prefetcher. Only the start of each run is prefetched.
- **Keeping the row decoder's cursor in registers** saved 20 of 400 ns.
- **Joins that start with a full scan** stay on the general path. Without statistics, the fast path could scan a large table where another join order needs a few lookups.

A large UPDATE remains slower than MariaDB's, because its steps run one after another: the origin executes it, the log syncs it, and each node replays it at about 4 µs per row.
