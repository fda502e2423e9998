# Making "not committed" final

`LEDGER_OUTCOME` must give a final answer on a node that never saw the transaction, while its origin is down.

**First guess: expiry from the leader's clock.** Heartbeats carried ledger time and the origin added a lifetime. That is
unsound: a leader with a fast clock can hand out a far expiry and die before it writes any batch, so the asking node cannot
bound the expiry. We removed the field. The expiry is now the timestamp of the origin's newest *applied batch* plus 10 s.
Timestamps never decrease, so any batch ordered after the question bounds it. The price is one extra round trip for the first
commit after 4 s without any batch in the whole network.

**Expiry is not enough for an idempotency key.** A paused origin can hold the COMMIT in its socket buffer for a minute, wake,
catch up and submit it with a fresh expiry. So the lookup commits a fence, and a keyed transaction carries the height at which
its key was set; replay aborts it if a fence is newer. The answer takes one commit instead of 10 s, and a retry with the same
key still works. Marking the key as used would have been simpler, but then the retry reports a duplicate.

**Hash to position.** Keeping only recent hashes would answer "not committed" for an old committed transaction, which is a
wrong answer. An LSM entry per transaction was estimated at 5-6 µs. Lookups are rare, so the index is sorted runs of 2^20
entries that are never merged, at 20 bytes per transaction and one binary search per run. It first held only the node's own party, which made
`not_committed` wrong for every other party's hash. A hash does not show its party, so the index has to hold all of them.

## When a key starts and ends

Clearing the key at the end of any transaction lost it to the implicit commit of `BEGIN`, and a retry then applied twice. It now ends with the
first transaction that runs a write statement. The price is that an unused key stays on a pooled connection.

The fence compared its height with the one at which the node executed `SET`. A paused node executes a multi-statement request after the fence,
which then looks like a legitimate retry. We considered three remedies:

| Remedy | Result |
|---|---|
| `not_committed` bans the key forever | Rejected: an application's own key, such as an order number, could never be retried |
| Refuse `SET` and the write in one request | Rejected: it costs those clients a round trip |
| Date the request to the connection's previous reply | Chosen. It is conservative: one spurious 1213 on a connection that was idle during the fence |

## Answering a repetition

**First guess: run it again and take the results from the first attempt's writes.** Writes do not determine results: a cascade adds
rows, `INSERT IGNORE` and savepoints remove some, and `LAST_INSERT_ID(expression)` leaves no trace. Worse, nothing showed that the statement
was a repetition at all, so a key left on a pooled connection swallowed an unrelated write.

| Option | Result |
|---|---|
| Clear a committed key at an empty `COMMIT` | Rejected: a client that commits an empty transaction before its write would apply the write twice |
| A plain hash of the statements in the body | Rejected: other parties could test guesses at a withheld limit |
| The results in the state, under the key | Rejected: permanent rows on every node for data that is almost never read |
| An encrypted record in the body | Chosen. It costs about 50 bytes per keyed transaction and format version 3, and is pruned with the batch |

A repetition does not run its writes. It may skip recorded statements, because a handler that checks before each write omits those
whose rows it finds. An application that computes other literals the second time gets error 1440 with the committed position; guessing that it
meant the same request is what lost writes.

A retry that failed at its origin used to leave the first attempt free to commit. It now commits a fence before it answers. Inside a
transaction, the fence precedes the statement's error, because clients ignore errors of `ROLLBACK`; the transaction then dates itself after
its own fence, unless another fence came first. Generated keys are exempt: the Go client uses one for every write and knows when an earlier
attempt exists, and a fence would publish the time of each failed bid.
