# Scans, aggregates and large updates

This entry predates the [query engine](query-engine.md), which replaced both paths.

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
- **Shortcuts for comparing and adding decimals of one scale** gained nothing that exceeded the noise.

A large UPDATE remains slower than MariaDB's, because its steps run one after another: the origin executes it, the log syncs it, and each node replays it at about 4 µs per row.
Of 371 ms for 50,000 rows on the loaded VM, ordering took 28, replay 195 and the wait for the siblings 40. The origin's SQL is the remaining 108, and its profile is flat.

## Parallel scans

After the changes above, a row still cost 400-500 ns against MariaDB's 180-300. No function had more than 6% of the profile: the time is spread over
Pebble's iterator, the checksum, the version's header, the row and the expression. Only more cores could close that gap.

Two ways to divide a table were considered.

- **Ranges of the version log** need no index, and read sequentially. They were not built. The live bitmap describes only the newest height, and rows would come in another
  order than in a serial scan, so ties and the representative of a case-insensitive group could change from run to run.
- **Ranges of the index** (f693a71) keep the order. The split keys come from 256 live versions drawn evenly from the log, so no statistics are stored.

A scan starts serially and splits after 4,096 rows (32,768 for a range), so short statements pay nothing. Those rows also show whether the query reduces its input enough
for a serial merge. A partition that fails for any reason, memory included, is scanned again serially, which leaves one source of errors.

| ms at a million rows, 32-core VM, 8 threads per node | 72e0ccb | MariaDB | 1089cb4 | MariaDB |
|---|--:|--:|--:|--:|
| Filtered SUM | 466 | 238 | 96 | 178 |
| GROUP BY, 1,000 groups | 510 | 532 | 106 | 320 |
| Top 10 | 438 | 297 | 86 | 296 |
| Join and GROUP BY | 1,913 | 1,633 | 129 | 1,579 |
| Filtered SUM AS OF | 1,126 | | 74 | |

These are single runs, and each pair of columns is from another instance. The join and AS OF also moved from the general path to the fast path. That alone, with a cache of
the join's lookups, cut the join's CPU time from 2.6 to 1.0 s on the 8-core VM. A GROUP BY with 100,000 groups stays serial, but no longer falls back at 1 MiB:
0.8-1.1 s instead of 1.6, where MariaDB took 0.24 with a covering index. A third of that time is the hash table's cache misses.

A join may start with a scan only if no other order can be much better: no index leads back from a later table, or that table is neither filtered nor much smaller.

### Short statements beside a scan

Goroutines have no priorities, and a scan holds its processor for 10 ms. So the workers leave one processor free, and every 1,024 rows each sleeps for 2 ms if no processor
is idle. The worker whose partition is merged next never sleeps.

`trade` ran on 4 cores per node of the 32-core VM at 5ae9c36, while one client repeated a filtered SUM over 300,000 rows. Each cell is one run of 4 s.

| Scan | p99 ms at 10,000 tx/s | Scan ms | p99 ms at 35,000 tx/s | Scan ms |
|---|--:|--:|--:|--:|
| None | 15 | | 90 | |
| Serial | 10 | 132 | 51 | 131 |
| Parallel, never sleeping | 47 | 56 | 105 | 52 |
| Parallel, as built | 19 | 98 | 86 | 96 |

The first two rows show the noise, which hides any difference in the p99 at the higher rate.

## LOAD DATA

Parsing plain decimals without the general number parser (b54ac55) cut the origin's time from 3.4 to 2.8 µs per row, in one profile each.
