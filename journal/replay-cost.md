# The cost of replay

Every node replays every transaction, so its cost limits the whole network. The target is 40 µs of CPU per transaction and 100,000 tx/s on 4 cores.

All numbers are from `replaybench` at about 1 million rows, batches of 100 transactions, 8 per signature, `GOMAXPROCS=4`, on an 8-core AMD EPYC VM shared
with other work. Only the first run had a nearly idle machine. The later ones ran at a load average of 35 to 58, so only their CPU time means anything.

## Roofline

| Resource | Per transaction | At 100,000 tx/s |
|---|--:|--:|
| Ledger bytes, measured | 193 | 19 MB/s |
| State bytes written, measured, with compaction | 260-350 | 35 MB/s |
| SHA-256 compression of bodies, versions and trees, measured | 1.4 µs | 0.14 cores |
| Signatures: 0.13 at 24 µs | 3.1 µs | 0.31 cores |
| About 2.2 index writes and 1.2 lookups, estimated at 1 µs each | 3.4 µs | 0.34 cores |
| Decoding, validation and conflict checks, estimated | 1.5 µs | 0.15 cores |

Disk and network are far from their limits, and the floor for CPU is near 10 µs. The stage that applies batches is serial, so 100,000 tx/s also needs it under 10 µs.

## First profile (7c93ef8, load 2)

40.4 µs of CPU and 57,700 tx/s, limited by a serial stage of 17.1 µs.

| Part | µs |
|---|--:|
| Ed25519 | 11.3 |
| Serial: prefetch, mostly proving that inserted keys are absent | 6.2 |
| Serial: commit, half of it inserts into the in-memory index | 6.5 |
| Serial: the rules of replay | 4.6 |
| Compaction and sync points | 3.1 |
| Decoding and hashing the batch | 1.3 |

The guess that validating rows would need a parallel, speculative stage was wrong: it takes 0.4 µs. It stays serial.

## Signatures

| Option | µs per signature, 120 keys |
|---|--:|
| `crypto/ed25519` | 76 |
| Tables per key, 4-bit windows | 35-39 |
| 5-bit windows | 34 |
| 6-bit windows, 161 KiB per key (778e223) | 24 |
| 8-bit windows, 480 KiB per key | 25-28 |

The load rose during these runs, so the differences between window sizes are uncertain. Batch verification was not built: it needs the cofactored equation, which
accepts other signatures than `crypto/ed25519` does, and an auditor must reach the same verdict as replay.

## Each change's own gain

Three binaries that differ in one change each, run at the same time for 400,000 transactions (load 55, one run):

| Binary | CPU µs per transaction |
|---|--:|
| All changes, including the state's Bloom filters, node search and cheaper compaction | 26.3 |
| Without the signature tables | 34.2 |
| Without hashing the conflict window on demand | 27.8 |

Two earlier alternating pairs for the signature tables alone gave 38.1 against 33.8, and 41.0 against 38.3. A batch of one transaction costs 119 µs, with its signature.

## Open

The serial stage still took about 16 µs of CPU in the loaded profile, of which the rules take 4. That allows only about 60,000 tx/s on this machine, and
100,000 tx/s has not been shown here. Next: move the absent-key lookups into the parallel stage, batches ahead, and apply index entries behind the commit.
[replay-pipeline](replay-pipeline.md) continues from here.
