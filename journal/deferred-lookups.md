# Deferred lookups

## Problem

`INSERT INTO orders SELECT ?, unit_price * ? FROM prices WHERE id = ?` read the price at the origin. With 100 changes a second and a commit
latency of 34 ms, 72% of such statements aborted even after the server's retries, although no client ever saw the price.

## Design

A deferred write lists lookups by a whole unique key. Replay runs them at the write's position and puts the columns into numbered slots.

| Question | Options | Choice |
|---|---|---|
| How does an expression name another row's column? | A synthetic joined schema; one new operator | The operator. A schema would have to be built and validated for each write |
| Does a lookup see the transaction's own writes? | Record the order of writes across tables; read the state before the transaction | The latter. A body groups writes by table, and the origin simply does not defer a lookup in a table that it has written |
| What if the client then reads the written value? | Refuse outside autocommit; turn the lookups into reads | Reads, as for the inputs of other deferred writes |
| Can the snapshot still advance? | Repeat the lookups in `Refresh`; pin it | Pinned. It costs conflicts only for a later read of a hot row |

An upsert on several unique keys, and REPLACE, can hit other rows in replay than on the snapshot. The origin cannot describe that to later statements, so it defers
them only under autocommit.

## Evidence

`TestRandomHistoriesAreSerializable` mixes lookups by both kinds of key with scans, savepoints and refreshes. In
`TestMergesOnStaleSnapshotsCommitAndEqualSerialModel`, 997 statements on eight keys each run three commits behind: none aborts, and every
count and row equals the serial model's.
