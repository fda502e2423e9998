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

The ledger record of such a batch shrinks to 45%. With the results and the tree, which are mostly hashes and stay local, a verifier pays 71% of what it did,
and a party of four nodes 18%. We did not seal the results: no hash covers their row counts, so a lost object would force a rebuild of the whole state.

## What went wrong

We sealed by age alone, and assumed that a running node reads only new batches. With S3 down, a restarted verifier stopped countersigning: it resumes
at its key index's last manifest, up to 32 intervals back. Sealing now stops there. The consensus code also read old headers, for a lagging follower and for
the last replacement of a log node, and stopped the node if it could not.

Consensus reads a lagging peer's batches under the mutex that commits need, so a slow archive would stall the network. Raft snapshots would be a second transfer protocol.
Instead such a read fails at once and starts a prefetch of 8 MiB: Raft and a recovering node both retry already.

One `CREATE INDEX` by any party stopped a verifier whose archive was down, because the key index covers every past version and its roots are signed, so the work cannot be
postponed. The versions now come from other verifiers, as a stream of the repair's patches. One connection per patch would be 2,048 per interval.
