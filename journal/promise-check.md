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
| Serializable, with equal results, digests and aborts | No dependency cycle. Serial models of the other workloads in ledger order. Equal outcomes, abort reasons, digests and rows on all replica nodes, of which one has never pruned |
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
| Another request under a committed key is refused; a payload has at most one plaintext; overload gets a retryable error; a node deletes a row only once an object has it | Not here |
| The old secret opens no write from a minute after a rotation | Not here |
| A log node deletes an erased payload | The simulation |
| A migration to a limit directly after an upgrade under faults | Separately: `test/retention` migrates, and `test/upgrade` prunes old directories in place |

## Results

The machine had 32 cores and a load average of 40 to 250, mostly from other work. With seed 5 the whole script took 6 minutes.

| Run | Seed | Faults | Transactions | Result |
|---|--:|--:|--:|---|
| All features | 3 | 12 | 71,859 | A false alarm, below. Its other reports were two defects of the check |
| All features | 4 | 8 | Not counted | A crash, below |
| All features, after that fix | 4 | 15 | 80,940 | An error 1143, below. No other violation |
| All features | 4 | 29 | 217,190 | No violation. It searched for 1,701 erased and 327 current ciphertexts, and the archive altered 1,292 replies |
| All features, with fewer transactions a second | 5 | 29 | 73,645 | No violation |
| The same | 6 | 29 | 90,491 | No violation |
| Upgrade from 0.4.0 | 1 | 18, and 12 upgrades | 98,366 | No violation |
| Upgrade from 0.4.0 | 5 | 18, and 12 upgrades | 175,665 | No violation |
| Simulation | 90000 to 90173 | 1,368 | 712,337 | Three seeds failed for one cause, below. The counts are those of the other 171 |

No run lost data or gave a wrong answer.

| Finding | State |
|---|---|
| [A key rotation ended a node that was reading the archive](bugs/restart-during-archive-read-exits.md) | Fixed |
| [A verifier that joins after a repair raises `corrupt_ledger`](bugs/inventory-lacks-repaired-batches.md) | Open. After a lying archive, the run accepts that alarm about a limited verifier |
| [A node with an abandoned key and no `trust` directory stays refused](bugs/empty-node-keeps-an-abandoned-key.md) | Open |
| An erasure can fall between a statement's `IS_READABLE` and its decryption, which gives error 1143 | It follows from "no node returns it from then on". The guide says so now, and the client repeats that read once |
| A node that has pruned serves a backup or `ledger.transactions` at only 100 to 600 batches a second here. One extension took 33 s at the median | Not changed. It makes the final reads the longest phase |
| A node with an empty or old disk needed up to 160 s on starved cores, because it gets no witnesses while it lags | Not changed. The run waits 3 minutes and slows its clients |

### The repetition after the last fixes

Another model that wrote none of the product repeated the check, at a load average of 40 to 160. The tables above name all 18 guarantees. None of its 219 simulation seeds failed for the abandoned key.
In the runs with seed 8, some list, transfer and reservation transactions end with a write that requests the commit, by the hint `COMMIT_TRANSACTION()` where the node has it. The script does that from now on.

| Run | Product's commit | Seed | Faults | Transactions | Result |
|---|---|--:|--:|--:|---|
| All features | b7904908 | 7 | 29 | 90,382 | No violation. It searched for 1,501 erased ciphertexts |
| Upgrade from 0.4.0 | b7904908 | 7 | 18, and 12 upgrades | 150,305 | No violation. `test/upgrade` passed |
| Simulation | b7904908 | 91000 to 91116 | 928 | 420,117 | Seed 91112 failed, below. The counts are those of the other 116 |
| All features, with 1,873 such writes | fc72bbba | 8 | 29 | 98,157 | No violation. It searched for 1,642 erased ciphertexts |
| Upgrade from 0.4.0, with 3,418 such writes | fc72bbba | 8 | 18, and 12 upgrades | 133,754 | No violation. `test/upgrade` passed |
| Simulation, after that fix | 59792259 | 91200 to 91301 | 808 | 414,827 | Seed 91208 failed for a defect of the test, below. The counts are those of the other 101 |
| The whole script | 79299937 | 9 | | 79,295 and 174,753 | No violation in either run. `test/upgrade` passed |
| The whole script, after the [last change of the product](bugs/log-node-refetches-an-erased-payload.md) | 9649255b | 10 | | 152,931 and 198,652 | The same |

One further run erased 600 of 120,000 rows' past values while two nodes scanned that column, in the present and `AS OF` a past height. It then restored one of them from a backup made before the erasures, and from one made after them.
None of its 165 completed scans had a wrong value, or one whose erasure had been acknowledged before the scan. No party node had an erased ciphertext once its `erasure_height` had reached the requests, and no later backup had one.

| Finding | State |
|---|---|
| [A node that had deleted its ledger for a rollback answered "Unknown database"](bugs/deleted-ledger-serves-height-zero.md) | Fixed in 0dee295a |
| The fault "idle network with one cut link" separated a pruning node from its verifier, and then waited for a lookup by hash, which needs that verifier. Each attempt reached the client's timeout of 5 s, which equals that of the node's dial | The fault first lets that party's pending lookups settle. The seed failed in 2 of 10 runs before, and in none of 12 after. That the lookup settles once the link returns was not reproduced |
| A backup directly after the last erasure still had 12 of the ciphertexts, because its state ends at the newest quorum statement | As specified, but the guide promised more. It now says to wait for `erasure_height` |
| The exemption for a snapshot's rows let the checker accept a feed from the start whose changes all had position 0 | The check is restored, with a unit test |

### Can the checks fail?

The checker's unit tests corrupt a valid record in 25 further ways. Four defects were compiled into the server with `go build -overlay`:

| Defect | Reported as |
|---|---|
| A rule's `SUM` starts at -1 | A committed booking that is impossible at its position |
| An erasure skips the archive's objects | 67 erased ciphertexts in objects |
| The usable size is twice the limit | Data directories of 72 and 76 MB |
| A resumed snapshot repeats its last row | **Not found at first**: the short run had one small snapshot. It now takes more, in smaller steps, and fails unless it resumes one. It then reports a repeated row |

The search for plaintexts has a control instead: it must find a public marker from the same statements.

### Wrong guesses

- A refusal of writes for 9 s ended 15 s after the nodes' start, which is the time between sync points. It was SeaweedFS, which blocks writes while it creates its first volumes.
- Two current ciphertexts seemed lost at three parties. All were readable. Probably the boundary between two frames of an object had split the 16 bytes that the search used. With both ends of each ciphertext it has not recurred.

### The unexplained failure of `test/upgrade`

Its output was not kept, so its cause is not proven. Twelve runs under that load passed, with the releases already built after the first. Several parallel tests built the same release into one directory, and
could replace an executable that another was starting. That fits a failure that no repetition shows, because later builds find the files current. Three runs without those files did not reproduce it. Each release is now built once.
Those three runs failed for another reason: the current `vinterdb proposal submit` no longer reaches nodes of 0.2.0, so that test now uses the old command.
