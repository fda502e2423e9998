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
entries that are never merged, for the node's own party only: 20 bytes per transaction and one binary search per run.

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
