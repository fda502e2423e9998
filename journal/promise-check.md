# Checking the promises with all features in use

## Problem

Most bugs lay where two features meet, but no run used them together. The fault suite had no rules, admission, read-only node, backup or S3 server, and no
real limit on the disks. The simulation has no remote archive, backup or older release. `test/upgrade` upgrades under a load of payments, without faults, and compares only totals.

## Choice

`scripts/check-guarantees.sh` runs the fault suite's clients, faults and checker on two further networks, and then `test/upgrade`. [Testing](../docs/internals/testing.md#all-features-and-an-upgrade)
describes them. A separate recorder was not built: it would have repeated the outcome lookups and the cycle search. A model that wrote none of the product wrote this check.

## The promises

The first five rows are the original requirements. The next are the other [guarantees](../docs/reference/guarantees.md), and the last come from the guides.

| Promise | Check of the record |
|---|---|
| Saved, with a receipt | Each acknowledged write's receipt verifies and matches the final ledger of every node. Its elements, revisions and confidential terms are read afterwards |
| Serializable, with equal results, digests and aborts | No dependency cycle. Seven serial models in ledger order. Equal outcomes, abort reasons, digests and rows on all replica nodes, of which one has never pruned |
| Labeled | Each read equals the state at its height. An unlabeled one has all of its party's acknowledged commits, also on the read-only node. A cut-off node labels reads and refuses writes |
| Flagged | Only that faults without damage raise no alarm. The simulation and `test/tamper` have the dishonest logs |
| Never skipped | Each party's intervals are contiguous from height 1 or its admission, also after a join from a base. No sampled signature changes |
| Truthful outcome | No refused, aborted or `not_committed` write is read. Retries under one key, also at other nodes and after a rotation of the secret, apply once |
| Exclusive locks | No lost update under `GET_LOCK` |
| Auditable | Exports at random heights during the faults, from the backup, and of the database with its changes equal the record |
| Contained, Authorized | Unique keys, foreign keys, an owner column, a capacity across rows and conserved money hold at each position. Each denial violates a rule at its position |
| Confidential | A party reads exactly the versions that name it. No file, log, object or backup has a plaintext |
| Erased | Only the seller's request erases, never the current terms, and no read at or above its height returns them. No party's file or object and no backup has their ciphertext |
| Transparent pruning, Untrusted archive | Reads of pruned and evicted rows equal the models while the archive hangs, fails or flips bits |
| Available | Every unaffected replica node commits within 60 s. All recover without an operator, and none exits by itself |
| A data directory stays within `max_local_mib` | Two samples a second of each limited node, except after a restore |
| The feed has each change once, and its snapshot meets them | A cursor that moves between all nodes builds the final lists. So does a new snapshot every 10 s |
| A failed backup leaves the earlier one valid | Faults interrupt its extension. A node is restored from it, and it verifies in the end |
| Key rotations, a log node replacement and an admission survive a kill | The documented command succeeds when it is repeated |
| A read-only node refuses writes | None of its writes commits |
| An upgrade needs no downtime | The same checks hold while nodes of both releases recover from each other, and after the activation |
| The files of every release open | `test/upgrade` starts recorded networks of format versions 1, 2 and 3, replays their ledgers, and verifies, restores and extends their backups, receipts and proofs |

## Not checked

| Promise | Where it is checked instead |
|---|---|
| 50,000 transactions per second, 2 billion rows, 40 parties, 1,000 machines | Not here: these runs commit 100 to 2,000 a second. The [benchmarks](../docs/reference/performance.md) miss some targets |
| Tampering and forks are flagged within 10 s; Own branch; a party's removal | The simulation, `test/tamper` and `test/membership`, without a real S3 server or a limit |
| Power loss, failed syncs and full disks (Fail-stop) | The simulation and the fault suite's other variants |
| Proofs grow logarithmically; a disclosure opens exactly its versions; no schema change adds a reader | Unit tests of `proof`, `internal/audit` and `internal/sql` |
| Users' privileges; Unpublished limits; a dishonest party's input; `GRANT IMPORT`; deadlines | Unit tests. Every client here is its party's administrator |
| Commits continue during an outage of the archive | `test/retention`. Here an outage ends within 10 s, so the wait for commits would not notice a stall |
| The old secret opens no write from a minute after a rotation | Not here |
| A log node deletes an erased payload | The simulation |
| A migration to a limit directly after an upgrade under faults | Separately: `test/retention` migrates, and `test/upgrade` prunes old directories in place |
