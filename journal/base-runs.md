# Base runs

At 2 billion rows the [local index runs](index-runs.md) take 120 GB, the verifier's key index 58 GB and the transaction hashes more. A node with 20 GB of disk can keep about 3.5 B per row.
A network without an archive must not pay for the solution. [Base runs](../docs/internals/bases.md) describes the result, and [cold-state](cold-state.md) has the experiments behind the sizes.

Figures are from 4 pinned cores of a 32-core Xeon VM at a load average of 30 to 130, with the data in memory. Each is one run, and one binary varies by 20%, so compare the parts from the profiles.

## Who builds

| Option | Cost | Result |
|---|---|---|
| Every party node, as first specified | The build and all merges on each replica node, and a sync point exactly at each boundary | Not built: replica nodes have no CPU time to spare |
| The verifier, and replica nodes copy its runs to their disks | No disk is saved, and a point read hashes a page | Not built |
| **The verifier. Replica nodes read its archive, or keep their local runs if they have none** | A party needs its verifier to report | Kept. A replica node without an archive only sends reports |

## CPU time

    replaybench --constraints --rows 500000 --transactions 7500000 --batch-size 200 --submission-size 5 --cache-mib 2048 [--base-mib 2048]

The two variants ran at once. The second pair has `--rows 6000000 --transactions 1500000 --cache-mib 1024`, and alternated. Times are in µs per transaction.

| Variant | Total | Build | Lookups in base runs | Local merges | Local index, B per version | Point read, p50 µs |
|---|--:|--:|--:|--:|--:|--:|
| Local runs only | 14.0 | | | 0.62 | 36.2 | 5 |
| `base_mib` 2,048, the default | 14.7 | 0.48 | 0.34 | 0.30 | 10.5 + 1.6 | 7 |
| Local runs only, second pair | 17.9 | | | 1.4 | 47 | 14 |
| `base_mib` 128 | 20.5 | 0.8 | 2.0 | 0 | 1.5 + 4.4 | 40 |

The second local figure is directories and filters. So a verifier pays 0.5 µs at the default, and **the target of no cost is met only on replica nodes**.
No merge of base runs fell into either measurement, and neither has the key index, whose largest merges now cease.

Lookups first took 0.4 µs more. We had prefetched one filter block per run, but a nil check on each pointer loaded the block at once, so the cache misses did not overlap.

## Size

`BenchmarkScheduledRuns` spreads random `BIGINT` keys over the ten runs that precede the merge at base 285, and then merges them.

| Million entries | Write, ns per entry | Merge, ns per entry | Peak heap, MiB | Archive; directory, B per entry | Paths of an absence, KB | First; later proofs, ms |
|--:|--:|--:|--:|--:|--:|--:|
| 20 | 154 | 227 | 299 | 13.7; 0.08 | 7.6 | 5; 3.6 |
| 300 | 110 | 229 | 431 | 13.9; 0.08 | 9.2 | 40; 2.8 |

A merge of all 7.5 billion entries of 2 billion rows thus takes half an hour of one core. While a node switches to it, it has the filters of both the inputs and the result.

One party with `--max-local-mib 1024`, a `file://` archive and 6.8 million rows of `bench --constraints` had 32 bases in 5 runs:

| | Verifier | Replica node |
|---|--:|--:|
| Directories and filters, B per row | 2.5 | 3.7 |
| Local runs, MiB | 13 to 15 | 13 to 15 |
| Key index; transaction hashes, MiB | 7; 20 | |
| Share of CPU time for base runs | 3.4% | 3% |

Only the first row grows with the table. The replica node had loaded further filters for the benchmark's checks.

An absence proof there had 10.1 KB of hashes, of which 4.7 KB were for the base runs and 4.0 KB for ten runs of the key index, and took 20 ms. We extrapolate 19 to 23 KB at 2 billion rows, against a target of 24.
A table with deletions has a second section in each run, and can reach about 30.

## What the specification lost

| Was | Is | Why |
|---|---|---|
| Each entry has its first version | A proof for a past height shows that each later key was written later | The state's indexes do not keep that version. The price is a larger proof for an old height |
| Frames of 16 leaves with sibling hashes, and a tree over pages | A page of 64 leaves is read and hashed whole, and one tree covers a section's leaves | One unit for reads, checks and filters. Proofs need no page records |
| A history flag, set by two state bits | Sections for the live, dead and anchor spaces | `AS OF` reads them as it reads the local spaces |
| Boundaries at the ends of intervals, with a special boundary 0 | Any batch, and base 0 is everything before the first | No job has to fail at the activation |
| The key index restarts at a boundary | It drops the runs that base runs cover | Its hashed bytes stay as released |
| A row proof of the `runs` table | The runs are part of `key_index_root` | The proof has one statement and no second state proof |
| A row per report | A row per party | A wrong report is bounded, and needs no cleanup |

`hashindex` and `keyindex` therefore remain, for the time since the last base. Versions 1 to 3 need the key index's bytes in any case, and a replica node without an archive needs all hashes.

## The open questions

**The schedule stays fixed.** An entry that comes and goes within a base leaves nothing in the current section, which covers queues. Pairs across bases stay until their runs merge. We did not measure a workload where those matter.

**Replaced runs** stay until a quorum has countersigned the replacement. In a shared archive they then stay for the trust period, because the verifier cannot know what its replica nodes read. The run above left 848 MiB of current and replaced runs.
A local archive has only the verifier as a reader, which builds its runs again after a rollback, so it deletes them at once.

## Faults on the way

- Local runs depend on the timing of sync points, which the builder has to undo. An entry that came and went between two of them keeps an older marker, and one that went and came back is in the dead space only if one lay in between.
- The index of a failed job has different entries after replay and after a snapshot transfer, so no run has it.
- The builder changed a cursor's entry in place, which corrupted the next delta-coded version.
- We ran the fault, tamper and simulation suites with a boundary every 128 KiB. A verifier that caught up hung there: small files of ended bases were never emptied, so the other runs were rewritten without end.
- With `base_mib` 1, an empty verifier of the fault tests needed over 60 s to catch up under load, and 22 s without boundaries. Each boundary is a sync point, and each change of the local runs takes time for all runs of all waiting bases.
  The tests use 2 and 6, and the default is 2,048. The growth with the waiting bases [is gone](bulk-load.md#at-2-billion-rows), but not the sync points.
  An independent model-run test timed an empty verifier at 2.8, 6.5 and 17 s for 189, 373 and 740 boundaries, and at 3 s for the last load without any. Over a third of its CPU time went to rewriting the manifest and planning merges,
  which grow with the waiting bases. So a boundary costs about 20 ms, which matters only for bases that replay in less than a second.
- The indexes of the system tables moved to the archive too, so [a node could not start during an outage](bugs/start-needs-the-archive.md).
- The scrub's progress named a local run by its file number, which a restart could use again. The manifest now has the last number.
