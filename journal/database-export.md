# Exporting a database

**Problem.** One past state of a database took a new user 21 commands, and nothing proved that there was no other table. No command applied later changes, a million changes did not fit in one
`changes` document, and a backup gave no proof without a running network. A table's export used one core on each side and could not resume.

## Design

| Question | Options | Choice |
|---|---|---|
| No other table | Every catalog version of the period, as a change list's vacancies; or the catalog's own export | The catalog is a table, so its complete version stream at the first height and its later versions prove the list. That reveals every definition of the network, so the token must cover all tables |
| Parallel work | One stream that the client splits; or one request per segment | Requests. Splitting needs a buffer per worker that is bounded in rows but not in bytes, and it cannot resume |
| What a segment proves | Also its part of the bitmap; or only its versions | Only its versions. An existing version stream with two large gaps already does that, so there is no new binary format. A bitmap path per segment would need the bitmap's *tree* at the old height. The cost: if a verifier omits a row, the client cannot tell from which segment, and deletes the whole table's |
| Segment boundaries | A member of the document; the file names; a function of the count | A function of the proven count. A member would be one that nothing checks, and names would make a missing file ambiguous |
| Changes | `changes` documents in parts; or the raw version range | The range. A `changes` document has each transaction's paths and signature, about 1 KB per change, and needs each replaced row: a random read, and so an archive request, per change. The CSV file links a change to the replaced row by its version index instead, and has no authors |
| "The changes lead to the later state" | Rely on the count; or apply them to the bitmap | Apply them, at one bit per version. It checks the quorum's two summaries against each other |
| SQL at any height | One store height per ledger height; or load one height | One height. Two passes load only the versions that are live there, so no intermediate row meets a later unique index |
| A backup | A server on loopback; or a pipe | A pipe to the same endpoint functions, so every command takes `--backup`. Rebuilding the key index would need the intervals, which a backup lacks, so absences are refused |

None of the rejected options was built.

The export of one table keeps its files and its endpoint, because programs read them. It shares the stream writer, the search for live versions and the CSV rendering.

That search used to read the version of every key unless the height was within 65,536 versions of the newest. It now reads the earlier or the later versions in sequence and in parallel, whichever are fewer, and the keys only if both
exceed 64 per row. With 3.3 million later versions, that took the verifier from 14.1-14.7 to 11.4 CPU seconds for a table's export.

## Measurements

[performance.md](../docs/reference/performance.md#database-exports) has the table. The eight cores also ran the verifier and other tests, with a load average of 57 to 85 on the 32-core machine, so the CPU times say more than the wall times.
In a quieter minute, ten million rows that had never been updated took 3.6 s to export and 1.5 s to verify.

An export from a backup takes 2.05 CPU µs per row, with both sides in one process:

| Share | Work |
|--:|---|
| 50% | The client, of which 14% renders the CSV files |
| 29% | The prover's check of its own stream |
| 19% | Reading the versions and covers |

Hashing the tree, on both sides, is 36% of the total. The limit on 8 free cores is thus about 3.9 million rows a second. Hashing in lanes and dropping the self-check might double that. We did neither, because the target is one million
and the check keeps a damaged disk from looking like a forgery.

## Cold versions

We assumed that the archive's detection of sequential reads was enough. It is for dense tables, but a stride above 128 versions breaks it. These are reads of objects, counted with `strace`, with `cache_mib` 1,024:

| Table | Detection alone | With the prefetcher of schema jobs, in blocks of 1,024 versions |
|---|--:|--:|
| 4.1 million rows of `bench --constraints` | 1,504 | 1,171 |
| 600,000 rows, of which 4,000 are spread over 1.2 million older versions | 4,336 | 514 |

- A first attempt read one version of each group in a gap, to keep the detection going. It gave 1,763 and 3,929 reads against 4,345 and 938 without it, all with `cache_mib` 64, and was never committed.
- That comparison was itself misleading. With `cache_mib` 64 the frame cache has 32 MiB, and most reads are of single frames, probably because the read-ahead of five workers evicts itself. There the prefetcher made the dense export worse, 8,218 reads against 3,610, which is still one per 500 rows.

## Proof sizes at 2 billion rows

With 4.1 million rows of `bench --constraints`, 36 bases and 2,000 tx/s, a row took 2.5-2.6 KB of hashes and 0.04-0.25 s, and an absence in the table with random keys 10.2-13.2 KB and 0.11-0.18 s (`scripts/proof_size.py`).
The last column is an extrapolation:

| Part | Measured | At 2 billion rows and 50,000 tx/s |
|---|---|---|
| Anchor | 1.5-1.8 KB | 2.4 KB, for 4 million heights |
| A row and its live bit or successor | 0.9 KB | 1.6-1.9 KB |
| Each base run | 840 B, 9 runs | 1,080 B, 10 runs. More are in effect while a large merge runs |
| Each other run of the key index | 260-360 B, 3-14 runs | 450 B, typically 15 and up to 27 runs |

So a row needs about 4.3 KB, against a target of 8. An absence typically needs 20 KB against 24, but 25 with the most runs of the key index, and more during a large merge or in a table with deletions.

## An independent model-run test

Two random histories of 260 successful statements with rewrites, renames across databases, erasures and hostile names gave the same rows from `vinterdb sql --export --height` as from `ledger_as_of`, in 312 comparisons.
So did six ranges that start or end inside a running or a failing rewrite of 151,000 rows, under concurrent writes.
An export of 10 million rows resumed after its client and its verifier were killed, and a backup of a pruned replica node gave the same row files. 2,022 tables took 7 s.

- An outage of the archive during a stream arrived as status 500, so the client did not retry it. A trailer now has the status. Retries then had to count finished segments as progress, because each failed attempt reads rows.
- The CSV file of one table lacked the import label. A field in every export would break the programs that read it, and the header precedes the rows that decide.
  So the client renders the file again from `versions.bin` if it has met an imported row.
