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
