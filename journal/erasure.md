# Erasing past values

**Problem.** A driver's phone number stayed on every node and in every backup after it was overwritten. [Erasure](../docs/reference/erasure.md) must remove the bytes everywhere, at a cost that follows the request and not the store, and no party may be able to make a node delete anything else.

## Where the effect is computed

| Option | Verdict |
|---|---|
| Replay stores the erased payloads in the state | Not built. It would have to read past versions, which a replica node has pruned, so one request could stall every commit on a verifier or an archive |
| Verifiers derive them and report, and a quorum's report enters the state | Not built. It adds a transaction per party and request, and a value stays readable until then |
| Each node derives them from the requests, outside replay | Built. Requests are independent, so eight run at once, and a reader can run the derivation itself instead of waiting for a thread |

The specification blocked the past payloads of a key until it was derived. A sealed value does not carry its key, so the node instead delays every read of a past confidential value, and none of the present.
It also refused to serve a derived payload to peers. That can deadlock: a verifier that lacks the payload does not countersign, and without a quorum nobody stops waiting for it. Peers now get it until the countersignature.

`IS_READABLE` must answer without reading a slot, which may be in the archive. So the erased payloads are a hash table in memory, loaded from an append-only file.

## One object per segment

Objects were named by the hash of their content. Erasing would then write a new object and delete the old one. A sibling that lags would find its object missing and raise an alarm, and the object of a sibling that has lost its disk would never be found again.
The name now depends only on the segment's heights, and an erasure overwrites the object. The price is that an upload can destroy what a sibling relies on, so it first merges the contents that only the object has.

## Copies that no summary describes

A node erased only in the objects of its own segments. Segments end at a 256th of `max_local_mib`, so the objects of a replaced node with another limit kept every value. So did the files of an abandoned branch.
Both are in the format of a segment, and one function now reads such a copy and writes tombstones into it. They differ in how a request finds them.

| Option for objects | Verdict |
|---|---|
| One segment size for all nodes | Not built. A node with 64 MiB cannot hold segments of 16 MiB, and 256 KiB everywhere makes 64 times the objects |
| List the archive, and read each unknown object's first and last record | Not built. It takes a request per object after each start |
| Put the positions in the name | Built. One listing by prefix answers, without any state. It also shows the temporary file of a crashed upload, which nobody had thought of |

The scrub repeats every erasure, in case a lagging node has uploaded a value and then died. A listing per segment would make a pass quadratic, so it reuses one for 10 minutes and visits each object once.
With real processes and 60 MB of payloads, both nodes of a party with a limit of 64 MiB were replaced by empty ones with 1,024. After `erasure_height` had reached a request, a search of all files found its ciphertext in one object at ce21cceb, and nowhere now.

| Option for abandoned branches | Verdict |
|---|---|
| Keep no payloads | Not built. It is the smallest change, but a recovery would destroy saved values that exist nowhere else |
| Delete the files at the first request | Not built. Any party could destroy them |
| Derive the rule and key from the abandoned bodies | Not built. A partial update lacks the eraser columns, and the reader sets may be abandoned too |
| Index the versions before the rollback, and record their erasures in `payloads/erasures` | Not built. A dishonest log can order one submission at one position on both branches, and the node would then delete a current value |
| Index them, and erase only in the copies | Built |

## Hashes that could confirm a guess

| Hash | Result |
|---|---|
| A payload's | Covers 24 random bytes that exist nowhere else |
| A statement's fingerprint, encrypted under the party's secret | Was invertible by the party. It is now masked with the salts of the transaction's payloads |
| The same, for `UPDATE ... SET status = 1, phone = 'unchanged'` | The specification missed it: such a statement attaches nothing, and ORMs send it all the time. The record names up to 8 kept payloads |

The specification called a payload that its own transaction replaces "erased from the start". Finding those would take a pass over every committed body. The origin sends one zero byte instead, so the value never leaves it.

## What the tests found

- A node with an empty disk recorded an erasure before its store had the segment, reported it as complete, and left the payload in the object that it had written before. It now waits until it knows the object's name.
- A log node with an empty disk told the verifiers that it had no such payload, and then copied it from the leader, in three of the seven seeds of one scenario. Reports now repeat until no log node has it or can get it.
- Once every verifier had lost its disk, none signed again: each waited for an erased payload until a quorum statement would release it. One seed of 30 with random faults found that. A node now also stops waiting for a payload that it has derived to be erased.
  The first 40 seeds had passed because the erasing client never reached a node, so the final check now requires its requests.
- The relay's cache of compressed batches would have served an erased payload. Found by reading.

## Costs

On four cores of a shared VM with ext4, at a load average of 60 on 32 cores, one run each (`go test ./internal/storage/erasure ./internal/storage/payload -bench 'Derive|Erase' -cpu 4`):

| Work | Result |
|---|--:|
| Deriving requests on a table of 10,000 rows | 24,000/s |
| The same on 500,000 rows | 46,000/s; the difference is noise |
| Deriving 250 requests per batch on one key | 12,000/s |
| Deleting one of a million local payloads, with its three syncs | 2.2 ms |
| The same in an archive directory, with objects of up to 16 MiB | 149 ms |

## Faults that stay

- **An invalid value under `HIDE UNREADABLE ROWS`.** Hiding it needs a decryption in the scan's filter, so `ORDER BY created_at LIMIT 10` without an index would decrypt the whole table for every honest user. Decrypting only the rows of a writer that has been caught
  makes a query's result depend on what its node has seen before, and hides the row from the update that repairs it.
  Hiding by default is also unsafe: a party that may only add a reader can wrap the key wrongly, and a contract whose terms a rule freezes would vanish from the other side's queries. A cell does not show whether its value was ever valid.
  But excluding keys does not stop a writer that keeps inserting, and an ORM cannot add a condition. So the error names `ledger_hide_invalid_values`, with which a connection accepts both costs.
- **An aborted transaction gives its keys to its readers.** They must get the key with the commit, or a writer could commit and never send it, and nobody knows the outcome before the order.
- **A withheld payload leaves no evidence for a third party.** The log's signature proves that it had the payload, but nothing proves that it did not answer.
