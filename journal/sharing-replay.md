# Sharing replay time and disks

## Problem

Every node replays everything in one order. One party's bulk updates held another's commits for 1.4 to 3.6 s on an 8-core VM and made some fail.
Inputs of a few kilobytes cost every node seconds without touching the work budget, and nothing counted stored bytes.

## Unmetered paths

A fix that changes no outcome applies to both format versions.

| Path | Fix | Version |
|---|---|---|
| An error message listed 4,096 ENUM members for each invalid row | Format it on demand; stop at the first invalid row | Both |
| Prefetching parsed unvalidated rows once per foreign key column | Only validated rows, and 16 columns each | Both |
| A body's lists were allocated before the limit check | Count first. The rest is still parsed, because `malformed` precedes `limit_exceeded` | Both |
| Each catalog change rebuilt the index of all foreign keys | Update only the affected parents | Both |
| Scans passed removed index entries, 3 ms per 50,000 | Cache the empty ranges that were slow. Their cost depends on compaction, so it cannot be metered | Both |
| `LIKE` searched for each character's weight | A direct table; four times the work per step | Both; 2 |
| Table IDs, restored fill values, the key index of a new index | Charged or limited | 2 |

The expanding collations added a path of their own: ignorable characters take time but produce no key bytes, so replay charges the text.

## Large transactions

`BenchmarkLargestTransaction`, 100,000 rows with five random indexes, on a 32-core VM, three alternating runs:

| Milliseconds of replay | Insert | Update | Delete |
|---|--:|--:|--:|
| edbf1c5 | 514-640 | 855-1,201 | 419-604 |
| 3d9d00f: entries derived and applied in parallel, not measured apart | 268-313 | 447-477 | 242-290 |
| Without indexes, both commits | 260-494 | 201-318 | 174-279 |

`BenchmarkHeavyJobs` at 3d9d00f, two runs on that VM, with the origin pacing its large transactions. No commit of the other party failed.
The third run and all three of edbf1c5 ended at a race in the benchmark's set-up, so pacing has no figure of its own.

| Job | Other party's slowest commit, ms |
|---|--:|
| CREATE INDEX; rewriting ALTER, of a million rows | 24-25; 25-31 |
| Insert; update of ten 4 MB rows | 45-71; 140-345 |
| Update of 100,000 rows without an index; cascade to 90,000 | 245-302; 263-397 |
| Insert; update; delete of up to 100,000 rows with five indexes | 289-374; 530-626; 508-519 |
| Ten such inserts; six such updates at once, with one index | 306-343; 417-434 |

Concurrent jobs no longer add up, but **one transaction of the maximum size still misses the target of 250 ms**. We expected the indexes to be the whole
cost. Without any, a row still takes 2 to 3 µs, spread evenly over prefetching, staging and appending. On 8 cores at a load average of 45, one such transaction
still made the other party's replica stale.

| Option | Verdict |
|---|---|
| Prepare it ahead of its position | Not built. A node first sees a transaction in its batch, so there is no earlier time |
| More cores | Not built. The remaining cost is spread over three serial stages |
| Stage it in bounded steps | Not built. Versions are hashed with their position and predecessor, so the last step would still append them all, unless every reader and proof learns of uncommitted versions |
| **20,000 writes by default** | Chosen, now that `BATCH LIMIT` exists. The price is smaller atomic statements and `LOAD DATA` files. A quorum can raise it |

Few large rows were worse than many small ones: updating thirty rows of 4 MB took 498 ms of replay on a loaded 8-core VM, with a body too short to be paced.
A smaller work budget would also have lowered each party's sustained rate, and a cap on all work would have failed imports into tables with many indexes. So only the
accessed rows are capped, and the origin paces by their size.

Pacing at the origin needs no format change, unlike work declared to the log. It restrains only honest nodes; a dishonest one is bounded by its
work budget and by admission in bytes. [Large transactions](large-transactions.md) continues from here.

## Stored bytes

| Where to count | Verdict |
|---|---|
| In memory | Lost at a restart, so the quota would not be deterministic |
| A row per party | Up to 40 more versions per batch |
| Sampled in steps of 64 KiB | Small users would see zero |
| **One row for all parties** | Chosen: one version per batch, of about 15 bytes per party |

Generated idempotency keys live in one table per day. Hourly tables would have left 44,000 IDs in the state digest after five years.

[Large values](large-values.md) are stored once.

## Old snapshots

Replay can accept a snapshot below the conflict window only from what every pruned node has, so only for idle tables and live rows. A range of a busy table still
aborted once another table's bulk writes had moved the window. Running the transaction again hid that, except after a savepoint or 64 statements. The origin now repeats its
snapshot refresh at the commit without the bound on its work. That needs no format change and costs only the origin.

That refresh compares rows, so it gave up on a deferred lookup, on merged reads, and on a range in which another column had changed. The origin now falls back to replay's own
check, run on the versions since the snapshot, and changes only the body's snapshot height. It does so after pacing, because a body also ages while it waits. A property test compares the
check with a model whose window has no end. The refresh stays as the first try: its cost follows the reads, not the writes to a busy table.
