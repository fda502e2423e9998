# Receipts

Timings are single runs of `go test ./proof -bench . -cpu 1` on a lightly loaded 8-core VM, for a batch of 128
transactions at height 1,024. The receipt has 3,024 bytes.

## Authenticating the outcome

The log signs the order of transactions but never executes them, and the quorum arrives about 250 ms after COMMIT
returns. With only a checkpoint in the receipt, changing `aborted` to `committed` would pass verification.

| Option | Cost | Verdict |
|---|---|---|
| Leave the outcome unsigned and say so | None | An edited receipt verifies. Rejected |
| Wait for the quorum | Up to one interval per commit | Far above the latency target. Not built |
| The replica signs each receipt | One signature per transaction at the origin, and one check at the client | About the whole CPU budget of a point statement. Not built |
| The replica signs the batch's result leaf | One signature per batch, and a second Merkle path per receipt | Chosen |

The signed leaf is the one that verifiers countersign later, so a false attestation is provable. Evidence against
replicas came out of this choice at no further cost.

## Building and checking 50,000 per second

| Step | General code | Specialized | How |
|---|--:|--:|---|
| Encode | 15.8 µs, 36 allocations | 1.4 µs, none | The members that a batch shares come last and are encoded once |
| Verify | 315 µs | 4.7 µs, none | The shared suffix is the key of a cache, so only two paths are hashed |

The per-batch part of encoding costs 115 µs. Receipts of one batch reach a client at the same moment, so each cache
entry has its own mutex; otherwise all of them would miss together. A fuzz test compares the fast and general verifier.

`encoding/json` accepts duplicate and differently capitalized members, even with `DisallowUnknownFields`, and treats a
missing one as zero. A file could then show `"outcome":"committed"` to a reader and give `aborted` to the verifier.
Instead of a parser per document, we decode, encode again and compare the two JSON values.

## Key changes

The first plan was one hash chain for all configuration changes. Two problems ended it before it was built. Each
receipt would have carried every key rotation of every party. And a party could have invalidated any pending proposal,
including its own removal, by rotating a key and so moving the chain's head. A party's own changes are now numbered per
party, and a document carries only those that its signers need.

A partial list is not enough to accuse a node: the holder of a revoked key could omit the revocation. Statements
therefore include a hash over all changes, and evidence against a party's node must reproduce it.

The remaining cost: once a replacement log node signs checkpoints, receipts carry the quorum's chain up to that change,
at an estimated 4 KB per change with 27 approvals. Any receipt that the genesis file alone can verify needs them.
