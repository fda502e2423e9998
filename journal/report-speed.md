# Report speed and statement limits

On an overloaded VM, the geometric mean of the 22 TPC-H forms was 0.66 of MySQL's time, against a target of 0.5. Most of that gap was the load: on 4 quiet cores of a
32-core VM, three alternating runs gave 0.49-0.51 for 1bad7f4, and 0.39-0.44 for 7f7ccf3. The worst query, Q22, went from 1.2-1.7 to 1.0-1.1.

## What each change gained

These are single runs on another 32-core VM, in CPU ms. Runs there differ by up to 15%.

| Query | Before | Decoding and ASCII comparison | Also iterator reuse and covered scans |
|---|--:|--:|--:|
| Q1, a scan with arithmetic | 1,303 | 1,403 | 1,187 |
| Q6, a filtered scan | 757 | 750 | 553 |
| Q12, a scan with string conditions | 963 | 760 | 817 |
| Q3; Q4; Q5, range lookups | 583; 350; 367 | 557; 320; 360 | 337; 183; 167 |
| Q13; Q16, `LIKE` | 663; 203 | 490; 127 | 390; 110 |
| Q22, strings and `NOT EXISTS` | 177 | 120 | 87 |

- **Decoding.** Skipped fields are measured a word at a time, and a version is decoded in place. ASCII prefixes compare without the expansion cursor, and a short `LIKE` counts no steps.
  The queries with strings gained clearly. For Q6, only the profile shows a gain: row and version decoding fell from about a third of it to a quarter.
- **Iterator reuse.** Each range lookup allocated two iterators, took an LSM iterator under a shared mutex and sought from the top. A read-only scan now keeps its iterator.
- **Covered scans** decode numbers and dates from the index entry. The first version still prefetched the rows, which was a quarter of its time.
- **Reverse scans** split like forward ones: 612 to about 230 ms for a filtered `ORDER BY id DESC`, on different VMs.
- **A cost penalty for hash tables above 2^18 rows** makes a star join of a million offers look up its 1,000 sellers instead of hashing the offers: 1,051-1,756 ms fell to 380-527 (f674e1a: 442-515), in wall time on 4 cores of a loaded VM.
  No plan in `test/reports` changed at a million rows, and hashing the sellers was rejected because it would widen the recorded reads of a writing transaction.

## Not kept, or not built

- **Prefetching the next row block** of a sequential scan. The checksum had 10% of the profile, which looked like cache misses, but Q6 took 633 ms against 553, and Q14 597 against 677.
- **Faster comparisons of decimals and dates.** They are under 8% of Q6, whose profile is flat: a row costs about 600 ns, twice MySQL's.
- **Skipping duplicates in an index for `DISTINCT`.** Without statistics, the planner cannot tell a column with 500 values from a unique one, for which an uncovered index is several times slower than the table.
- **A larger share of the cache for rows.** With 256 MiB for them, Q7 still reads some blocks from the page cache. A large state needs the other shares.

## Planning again

`SHOW COLUMNS`, `INDEX`, `TABLES` and `VARIABLES` take 0.4-0.8 ms with planning, against MySQL's 1.3-3.0, and `LEDGER_HISTORY` takes 0.4-1.4 ms, all on a loaded 8-core VM. A cache would not be noticed.
Statements over 64 KiB took 113-213 ms for 50,000 values (MySQL: 338), 180-227 for 15,000 rows (139), and 30-42 for a `CASE` of 10,000 branches (11).
Their length usually differs between executions, and each would evict a large part of the plan cache, so they stay uncached.

## Cancellation

The 1.3 s after `KILL` had been blamed on the parser library, but that was only 8% of a 900,000-value `IN` list. Binding literals and building ranges were 38%, and neither checked the context.
Those steps and our own passes over the text now do. The library still runs to its end, which avoids both a goroutine that outlives its statement and a second, streaming tokenizer.
The longest of 46 waits was 520 ms.

A regular expression can take over a second within its step limit. A long search for one match now reads through a cancelable reader. Go has no such interface for several matches.

## Memory

The pools for statements, transactions and input were 4.5 GiB on any machine. Under a heap limit of 3 GiB, 16 sorts alone peaked at 3,767 MiB on 4 cores. The pools now scale with the memory that the caches leave,
and are unchanged at 16 GiB. One statement keeps its 512 MiB on a 4 GiB machine, because a quarter of the smaller pool would refuse queries that ran before.
On a one-core VM with 3,984 MiB, those sorts peaked at 3,011 MiB, and all loads together at 3,161. The old defaults were not run there.
