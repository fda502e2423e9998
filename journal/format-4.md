# Specifying format version 4

The specification, now part of [the reference](../docs/reference/formats.md), preceded the code of attachments, confidential columns, trust anchors and bases, because they share one activation and touch the same structures.
These choices were reasoned, not measured, except where they cite [cold-state](cold-state.md).

| Question | Rejected | Chosen |
|---|---|---|
| Where are attachments listed? | In the submission. A receipt would not cover them, a resent transaction could change them, and two document types would gain members | In the transaction, hashed into `body_hash` |
| What does a write say about a payload? | The whole cell. The hash would be in the ledger twice, and replay would have to check that no write names another row's payload | An index into that list, or "keep". Replay fills in the rest |
| How is a payload key wrapped? | AES-GCM with a random nonce: 44 bytes, and 2^32 wraps per set, which three nodes would have to count. A key stream from HKDF: 16 bytes, but our own construction | XAES-256-GCM with the payload's hash as its nonce: 32 bytes, and no limit |
| When is a reader key current? | Only the newest. A buyer could then abort the opening of a sealed bid by publishing keys | Also for 60 s after its successor, with one publication a minute |
| How does erasure follow a row through rewrites? | By table IDs and converted keys | By the rule's own ID. The primary key of such a table keeps its encoding |
| How is a branch ID signed? | A new field in every structure | In place of the network ID, so the first branch's bytes do not change |
| Where are a base's runs committed? | A new root in the statement, which would wait for the merge | A system row that a quorum's reports update |
| How does an upgraded network get its first run? | From all history, which a pruned node lacks | From the state at the activation. The frozen key index proves earlier heights |
| What does a run keep for proofs of past heights? | Each entry's first height, about 4 bytes | The distance to its first version, usually one byte |

## Checks of the specification's costs

One core of a loaded Xeon VM, with Go 1.26's standard library, in a throwaway benchmark of the same primitives.

| Item | Result | Consequence |
|---|---|---|
| Hashing, unwrapping and decrypting a payload of 64 bytes | 3.4-3.5 µs, and 3.9 KB in 15 allocations | The target of a million rows a second on 4 cores leaves 0.5 µs for the scan. The implementation must avoid those allocations, or cache plaintexts |
| Wrapping and unwrapping one set key | 0.26 ms. The key has 1,216 bytes and the result 1,168, as specified | Sets must be reused |
| False positives of a page's filter at 16, 18 and 24 bits per entry | 0.085%, 0.041% and 0.006% | The first draft's 16 bits for the oldest run gave 0.14% over ten runs. With 18 it is 0.096% |

## Review

An independent model-run review on paper changed the first draft as follows. Each page lists the questions that it left open.

| In the first draft | Consequence | Correction |
|---|---|---|
| Nothing made a verifier store payloads before it signed | The log could drop the only copy | It syncs them first |
| A confidential column could be renamed or moved, or its name reused | An unchanged `INSERT` would publish the value | Replay refuses those changes |
| Lease IDs were not among the outputs | The log leader could guess the literal of `WHERE price < ? LIMIT 1 FOR UPDATE` | They omit the parameters |
| A payload could have entries for future column IDs | Terms could change under `NEW.c <=> OLD.c` | The cell has `last_column` |
| A named reader needed no key | By never publishing one, it blocked all writes to the table | It must have one when it is named |
| Storing and publishing a reader key had no order | Racing siblings could publish a key whose private half was overwritten | One record per key, stored first |
| A version could have erasers and name none | Its payload could never be erased | Its readers then decide |
| An unconfirmed verifier vouched for its whole disk | Retired log keys could get their batches confirmed | It vouches only for what it had while following |
| A sibling's confirmation had no age | Two siblings could renew each other without end | The period's start is passed on |
| A node left Following when it "saw another branch" | Any holder of an approved change could stop the others | Only a quorum statement does |
| A party could report a span once | Wrong reports by over a third, or a removal that completed the quorum, blocked every later base | A report replaces the earlier one |
| A joining verifier replayed from the base before a missed interval | It lacked that interval's key index | From the last base then in effect |

The cold-state experiments raised three objections.

| Objection | Decision |
|---|---|
| All filters take about 10.6 GB at 2 billion rows, by arithmetic, where a node may have 7 GB in all | Accepted: filters are a cache. A rule for which ones every node keeps was rejected, because a miss costs only one request per page |
| Removed entries leave the current sections only when the oldest run merges | Accepted in part: an entry that was absent before its span and after it is history in any run. The proposed test, a first version inside the span, was unsound: an older entry that is removed, added and removed again passes it, and the older run's entry would reappear. So `state` has a second flag. A live count per page was rejected, because an immutable page cannot count later removals |
| The origin has not read the rows of deferred writes, upserts and rules | Accepted: it lists them with replay's speculative executor |
