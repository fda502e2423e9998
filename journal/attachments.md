# Carrying and storing payloads

**Problem.** Confidential columns need bytes that every party keeps and a receipt covers, but that stay out of the ledger so that they can be erased. About an eighth of the main job's transactions carry one, so they may add
no round trip, message or file per payload. [Attachments](../docs/internals/attachments.md) describes the result. All times below are from a shared 32-core VM with ext4, under other load.

## Transport

| Option | Verdict |
|---|---|
| A second stream for payloads | Not built. It doubles the messages, and needs its own ordering against the batch at the follower and at each relay |
| Contents follow the batch in the same message | Built. Raft entries, relay frames, early batches and compression carry them unchanged. A batch without contents has its old bytes, so the previous release needs no special case |

A batch may also come without contents. That one rule covers the log's retention, catching up from old segments, discarded payloads and a source that is itself behind, because the receiver then fetches by reference.

## The store

| Option | Verdict |
|---|---|
| Write only the committed payloads, after replay | Not built. A node whose replay lags would hold the contents in memory or fetch them again, and could not relay them. A journal before replay solves that by writing each byte twice |
| Pebble, or the state's record logs | Not built. Compaction copies bytes, and neither can say when the last copy of a deleted value is gone |
| One slot of the declared size per payload, written when the batch arrives | Built. Filling, discarding and erasing are the same write in place. The layout follows from the ledger alone, so a party's nodes have identical segments and share archive objects without coordination |

The price is that an aborted payload keeps its space, as zeros. Replay tells the store nothing: a node keeps the payloads of every committed transaction, and an honest origin attaches none that no cell names.

A read takes a binary search and one `pread`, and includes the SHA-256 check. For a million payloads of 128 bytes in the page cache (`go test ./internal/storage/payload -bench Read -cpu 1,4`):

| Order | 1 core | 4 cores |
|---|--:|--:|
| Ascending | 1.2 million/s | 3.5 million/s |
| Random | 0.57 million/s | 2.2 million/s |

That is within the budget of a scan at a million rows a second on four cores, so the files are not mapped. Segments start at 16 KiB and grow, which makes every short test finish, archive and reopen some.

In one run of `bench --production` at 10,000 tx/s, profiles of 8 s put about 3% of a replica node's CPU time in the store, 3% of a verifier's, and 12 to 15% of a log node's, half of it for the sync.

Because segments are identical, a joining replica node adopts the archived ones by their summaries. With `max_local_mib` at 256 it fetched 7.4 MB of a store of 23 MB, which was the part that its verifier still had locally.
Before, it fetched all of a store of 25 MB.

## The log's second sync

A payload must be durable before the signature, but may not be in the ledger's segment, which is archived. Medians of 1,000 alternating appends, in µs:

| Batch and payload bytes | Ledger only | Both, in sequence | In parallel | In parallel, with zeros written ahead |
|---|--:|--:|--:|--:|
| 2,000 and 300 | 258 | 487 | 391 | 400 |
| 60,000 and 6,000 | 649 | 1,007 | 819 | 788 |

So the syncs run in parallel, and cost a commit about 0.15 ms. Writing 256 KiB of zeros ahead, as the ledger does, was built and removed in "Stop writing zeros ahead of a log node's payloads". It gained nothing, and the kernel
then counted 110 to 180 KB as written per sync. The ledger's own zeros have the same effect on `write_bytes`.

Two files can disagree after a power loss. The first specification made a log node fetch all missing payloads before it signs any later batch. That stops the log for good if a payload is lost everywhere. It is also unnecessary: a batch
that the node has not acknowledged is either above its checkpoint, and is then removed like a torn tail, or a majority of the others has synced it. A node that catches up gets the payloads with the batches. Only if the leader lacks
them too does it sign first and fetch later.

## What the tests found

- The model test of the store found that a crash can lose a new segment and keep its successor. Each name now holds the height after the previous record, so any gap shows.
- The progress reports counted only encoded bytes while the leader's window counted attached ones too, so a bulk load of payloads would have waited for periodic reports. Found by reading.
- A node that replays on a damaged state can discard a committed payload. Reads and the scrub now fetch it again. Found by reading.
- Without the log's sync of payloads, the network simulation fails within five power losses of every machine.

A replica node keeps the payloads of versions that it has pruned. The mechanism of [erasure](erasure.md) could drop those.
