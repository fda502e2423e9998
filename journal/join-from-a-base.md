# Joining from a base

## Problem

A verifier with an empty disk copied, sealed and indexed all history again: an estimated 15 to 20 hours at 2 billion rows. The party's archive already had every version, base run and sealed batch.
But the sealed files are named by their stubs, and those were lost with the disk. [Joining](../docs/internals/joining.md) describes the result.

## Options

None of the rejected options was built. Their costs are estimates.

| Option | Problem |
|---|---|
| A signed copy of the data directory in the archive | 400 MB to 1 GB per copy, because bitmaps and key index runs keep changing. It inherits the damage for which a disk is replaced, and does not help a new party |
| A pruned verifier that reads through other parties while a second ledger fills | Two ledgers and two result logs, and a new mode for every reader |
| Sealed batches in objects named by subtree roots, as for versions | A second format for sealed ledgers, with groups of 32 batches of up to megabytes |
| An inventory of the files that only grow, and the state from a plan | Chosen. The join ends in an ordinary verifier, and the same files serve another party |

## Decisions

- **The key index is derived, not copied.** Its runs were the largest part, and no root covers their levels or the progress of backfills. A wrong level would make an honest verifier sign a wrong statement later. A run's level follows from its number of intervals, which the rebuild counts.
- **A quorum confirms what no root covers.** Row counts answer `COUNT(*)`, and the ledger's index answers `AS OF TIMESTAMP`. Results are equal in all stores, and verifiers already kept a hash of each sealed group, so one hash covers them all.
- **The plan has the nodes of level 10.** It had the sender's objects, which another party's archive lacks, and a byte per live version, which is 2 GB. It now has a bit and a 32nd of a byte per version, and the receiver finds objects of any size by name.
- **An empty archive is filled object by object, below all readers.** The alternative, copying through each store's own verified repair path, needs three copiers and a list all the same. Every reader verifies what it gets, so a raw copy is as safe as the archive itself.
- **A new party's replica nodes wait for their verifier.** They first asked other parties for a plan of all live rows on every retry, only to refuse it as too large, and that blocked the verifier's own plan. The request now has the limit.

## Measurements

One party with a replica node and a verifier, `max_local_mib = 1024`, a `file://` archive in memory, and 8 million rows of `vinterdb bench --constraints`. The joining verifier had 4 cores, which it shared with other work at a load average of 50 to 70 on 32 cores. Single runs.

| Node | Load | State at the boundary | Joined | Then |
|---|---|--:|--:|---|
| Verifier of an admitted party, shared archive | About 5,000 tx/s | 1.0 s | 4.9 s | It was current and in the quorum when first checked, after 51 s |
| Its replica node, started with it | The same | 11 s | 22 s | |
| That verifier again, from its own inventory, at 9.5 million rows | None | 0.6 s | 4.0 s | In a quorum statement at the newest height after 5.1 s |

The two inventories took 84 MB, nearly all of it unsealed results. A synthetic bitmap of 2.1 billion bits took 2.7 s of CPU time to import, and 1.7 s to read for a plan.
The rest of a join follows the heights since the boundary, not the rows: the unsealed batches, the import of up to three bases, and the key index.

### An admission at 434 million rows

On separate VMs with `max_local_mib` near 18,000, the new verifier had verified the inventory 4.3 s after its start, had the state at the boundary after 21 s, and had joined after 294 s. The run showed three defects that 8 million rows had not:

| Defect | Change |
|---|---|
| The source sealed batches only at its limit, so over 6 GB were unsealed. The verifier copied them at 20 to 55 MB/s for over 4 minutes, and logged nothing | A verifier seals all but the last 512 MiB. The joining one logs its progress |
| The indexes of all rows just fitted the limit, so the new party's replica nodes built them from another party's plan instead of waiting for their verifier | They wait above 4 million rows |
| Importing 55,000 heights with updates of evicted rows took a replica node minutes at 0.2 cores, because it read the archive for one height at a time | The importer reads the replaced versions of 256 KiB of heights ahead, 256 at a time |

## One interface for records

`state.Peer` had a method per request, with three implementations and a dispatcher, and the reads during an outage and the repair of base runs had their own requests and loops over peers. It now has one method, with typed refusals. The lines did not fall: the refusals and the rebuild that they allow took what the merge saved.
The ledger's fetcher, a replica node's reads through its verifier and the backup's streams remain separate: they differ in whom they trust and in their transport.
