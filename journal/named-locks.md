# Named locks

## Problem

ActiveRecord and golang-migrate call `GET_LOCK` before they migrate, and a party's clients can be on three nodes.

## Options

| Option | Result |
|---|---|
| A mutex in each node | Two runners on different nodes migrate at once |
| The leases of hot rows | They are advisory: a paused holder keeps writing after its lease has passed on |
| One party record with holder and expiry, which the holder's transactions read | Each renewal would abort the holder's own transactions in flight |
| **Two records: the holder, and the expiry** | Transactions read only the first, and renewals write only the second. Taking over an expired lock writes both, which aborts the former holder |

Clocks decide only when a takeover may happen, so skew costs time and never lets two holders commit. Replay needed no change.

The read happens at commit, not at the transaction's start, because drivers without autocommit call `GET_LOCK` inside a transaction whose snapshot
is older than the lock.

## Cost

One commit to acquire, one to release, and one every 3 s for each connection that holds locks. Each distinct name leaves two tombstones, so a lock
per order or per request is a poor fit; `SELECT ... FOR UPDATE` serves that. Latency was not measured.
