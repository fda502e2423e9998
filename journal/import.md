# Importing CSV

The goal: any file that a spreadsheet saves, each row exactly once across interruptions, at 200,000 rows/s on 8 cores.

## Resuming from a progress row

Releases up to 2eb96b3 stored no progress. They inferred it from idempotency keys and from the table's rows, as the next section describes. That took 1,213 lines
and caused 30 bugs, 12 of them in fixes of earlier ones, because the keys hashed *converted* rows and so depended on the table's definition and on the transaction boundaries.
Now one party record holds the row count and a hash, and each transaction swaps it. Every failure has one handler: close all connections, read the record, continue there.

| Question | Options | Choice |
|---|---|---|
| What identifies the imported part? | The byte offset and a hash of the raw bytes; or the row count and a hash of the parsed fields | Fields. Correcting a rejected row in a spreadsheet rewrites line ends and quotes. A byte prefix also matches if the last value grows, from `1,5` to `1,55` |
| How does a chunk check the old value? | Read it, which needs a snapshot after the previous commit; or assert it in replay | Replay. Chunks execute before their predecessor commits, and a refresh would look up all 8,192 rows on the serial path. `txn.SwapValue` sends a deferred update without consulting the snapshot |
| What is compared? | The row count; or the record's ciphertext | The ciphertext, which has a random nonce. A delayed commit of an earlier run could match the count after a `--restart` |
| How is the record named? | A keyed hash, like named locks; or a plain hash | A plain hash. During a rotation of the party secret, nodes would otherwise keep two records and import twice. Now a node that lacks the secret fails |
| How are columns compared? | By name; or by ID | By ID, so a renamed column resumes and a dropped and added one does not |
| A different file under the same name | Always refuse; or start over if unique keys protect the table | Start over, but only after a completed import. Nightly jobs reuse a file name, and worked before |

A rewriting `ALTER TABLE` and `TRUNCATE` both give a table a new ID, and only history tells them apart. So widening a `DECIMAL` now needs `--continue`.
The connection starvation of retries is gone too: chunks take connections in file order, and none retries alone.

A million rows of five columns, on one log node, one replica node and a verifier that shared 8 cores of a loaded machine with the importer. Three alternating runs, in seconds:

| Case | 2eb96b3 | Progress row |
|---|---|---|
| Primary key and one index | 5.8, 4.9, 4.6 | 4.8, 4.7, 5.1 |
| No key | 5.9, 5.2, 5.3, in 1,841 transactions with the fences | 4.6, 4.8, 4.9, in 123 |
| Repeating the completed import without a key | 9.8, 8.7, 8.1 | 1.1, 1.0, 0.9 |

## Resuming by idempotency keys, until 2eb96b3

| Option (reasoned, not built, except the last two) | Problem |
|---|---|
| A state file with a run ID | It must be writable and travel with the CSV file. Losing it duplicates rows in a table without a key |
| Keys from a hash of the whole file | Correcting a rejected line changes every key |
| Keys from a running hash of the rows, chunks committed in any order | Chunks after a rejected one may have committed. Removing the bad line shifts their boundaries and imports them again |
| The same keys, chunks committed in order (chosen) | About 13% slower, see below |

`--update` uses random keys, because importing price lists A, B and A again must end with A.

Idempotency keys outlive their rows, and an edited file has other keys. Four ways to decide what a repetition means were built:

| Rule | Result |
|---|---|
| Start over only if the table is empty (151dca9) | After recreating a table and loading two files, the second was reported as already imported |
| Look for 16 sample rows | Missed deletions and overlaps outside the sample |
| Follow each imported row through the history, and refuse a file that mostly repeats a transaction (82bf1339) | Each kind of `ALTER TABLE` needed a case. Updated rows counted as stored, and smaller overlaps were duplicated |
| Skip a row only if a receipt covers it and the table holds its values. Refuse any equal row that no receipt explains (2eb96b3) | More refusals, which `--skip-comparison` overrides |

### Keys

A key is `import/v1/REPETITION/DIGEST`. `REPETITION` counts the earlier imports that began with the same chunk, and is random for `--update`.
`DIGEST` is a SHA-256 of the table's name, the column names and the SQL literals of all rows up to the transaction's last. A transaction that
ends inside a split chunk appends `/part`.

Widening, renaming or moving a column changes the keys, so the importer also derives them under the table's earlier definitions. That search may guess,
because only a receipt counts as a result, and a miss ends in the refusal of equal rows. A key version without names and types was tried and removed: the previous
release could not find those keys, and two column mappings had the same ones.

## Reading files

Counting separators is misled by titles and decimal commas. The table's columns are known, so the importer takes the separator
and line that name most of them. The decimal mark and date order can be decided by any row, even the last, which is one reason for
two passes. The other is that a typing error should not leave half a file in a permanent ledger.

Of 80 generated spellings of one sample, 61 gave the expected rows, 13 were refused with the cause (serial dates, units, a totals
row), 5 differed because their content had been changed on purpose, and one kept its no-break spaces in a text column. An ENUM name
with a decomposed accent was refused at first and is now normalized.

## Speed

One million rows of the example table `offers` (91 MB, one secondary index). Three log nodes, three replicas, a verifier and the
importer shared 8 cores of an idle AMD EPYC VM. Rows/s of the whole command at 151dca9, three alternating runs each:

| Variant | Runs |
|---|---|
| 8,192 rows per chunk, in order | 64,300 (first run on the VM, with a profiler), 93,700, 93,000 |
| 2,048 rows | 72,700, 62,200, 64,200 |
| 20,000 rows | 90,500, 83,800, 87,700 |
| 8,192 rows, without waiting for the previous commit (a temporary edit of `commitChunk`) | 98,000, 107,000, 106,300 |

CPU per row, in the second run of the series: origin 13.8 µs, each sibling 8.7, verifier 9.9, the log nodes together 3.9, importer 6.6.
That is 52 µs, so 8 cores allow about 155,000 rows/s however well the importer is pipelined. The guess that replay costs 3 µs
per inserted row was wrong by a factor of three, and four nodes pay it. The target needs a cheaper replay.

cfb8970 removed two serial stages. Converting values concurrently took the first pass from 2.1 to 1.1 µs per row
(`BenchmarkValidateRows`, one run each on a loaded machine whose load also fell, so the gain is uncertain). Chunks now execute
concurrently, because the profile showed more time in executing a chunk (1.73 s in total) than in replaying it (1.25 s).

The profile also led to two server changes: the fast path keeps larger argument buffers, and replay rules out absent keys before
it starts workers. They were not timed separately. With all of these (bbd7f1c), on another VM of the same kind, not
alternated with the old version:

| Nodes on the 8 cores | Runs, rows/s | CPU per row, second run |
|---|---|---|
| 3 log nodes, 3 replicas, verifier | 79,700, 96,800, 145,000 | 46 µs |
| 1 log node, 1 replica, verifier | 145,600, 153,700, 145,500 | 22 µs |

The target is missed. The small network uses under half of the cores, so there the limit is probably the serial path: the first
pass, and then ordering and replaying one chunk at a time. The rise over the first three runs is unexplained; first-touch page
faults, which are expensive on this VM, are the suspect.
[replay-pipeline](replay-pipeline.md#bulk-writes) has the later work on this path.
