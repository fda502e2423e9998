# The archive

A verifier must keep all history, on a small disk, in storage that can be slow, down or altered.

Compressing files in place would have left remote storage as a second mechanism. Instead a sealed file is always an object named by its hash, which starts
in a local directory (e01bf6c). That directory is the default archive, and also the upload queue, so sealing never waits for the network. The hashes of the frames
stay local, at 0.015% of the data. The verifier keeps the same segments of live versions as a replica node, because replay would otherwise
stop at the first update of an old row during an outage. Old live rows are therefore stored twice.

Checkpoint signatures do not compress, and only recovery reads them, so sealing zeroes them. Offsets do not change, and neither does the index.

Bytes from file sizes, on a network of one party and three log nodes with an 8 s retention and a window of 20,000 writes, one run:

| | Ledger, unsealed | Ledger, sealed | Versions, sealed | Results | Ledger index and tree |
|---|--:|--:|--:|--:|--:|
| `trade`, per transaction (163,000, 27 per batch) | 210 | 97 | 96 | 21 | 4 |
| A batch of one small insert (8,000) | 459 | 206 | | 312 | 96 |

That left 400 B per batch local, and a verifier paid 71% of its unsealed bytes.

## Bytes per small batch

The first release stores 707 B for such a batch. Nearly all that remained after compression were hashes.

| Step | Local | Archive |
|---|--:|--:|
| Seal the results | -310 | +217 |
| Keep the log tree from level 4 up | -60 | |
| Delta-encode the index | -23 | |
| Erase two roots, the checksum and seven of eight previous hashes | | -96 |

The differences follow from the formats; `BenchmarkSealedBatchSize` measured a total of 340 B. Format version 2 costs about 85 B of the batch and its versions, because each batch also changes the usage table.

We had not sealed the results because no signed hash covers their row counts. Recounting them in a repair would read each version's predecessor from the archive.
The records are equal on all nodes, so a local hash per 32 of them authenticates a peer's copy instead, for 1 B per batch.

Archiving the index and the tree as they are was simpler, but a search by time would take 20 requests, and the tree does not compress. Level 5 would save 2 B more, but the proof of
one large batch could then take 32 requests.

## Rebuilding during an outage

A read that fails names its batch or record. Replay and the countersigner, which both retried already, fetch that range from a peer into a bounded cache and retry at once.
A fallback inside the stores would serve every reader, but two verifiers whose archives are down would then ask each other in a loop.
The first version still tried the archive before each cached record, and did not rebuild the key index of 3,600 heights in a minute. A failure now suspends remote reads.

## What went wrong

We sealed by age alone, and assumed that a running node reads only new batches. With S3 down, a restarted verifier stopped countersigning: it resumes
at its key index's last manifest, up to 32 intervals back. Sealing now stops there. The consensus code also read old headers, for a lagging follower and for
the last replacement of a log node, and stopped the node if it could not.

Consensus reads a lagging peer's batches under the mutex that commits need, so a slow archive would stall the network. Raft snapshots would be a second transfer protocol.
Instead such a read fails at once and starts a prefetch of 8 MiB: Raft and a recovering node both retry already.

One `CREATE INDEX` by any party stopped a verifier whose archive was down, because the key index covers every past version and its roots are signed, so the work cannot be
postponed. The versions now come from other verifiers, as a stream of the repair's patches. One connection per patch would be 2,048 per interval.
