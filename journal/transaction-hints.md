# The key and BEGIN as hints

## Problem

`SET idempotency_key` and `BEGIN` each cost a round trip: 1.5 of the 4.7 for a write and a read. Most of that cost is system calls, which no faster engine removes.

## Options

| Option | Result |
|---|---|
| Pipeline the commands | The Go driver waits for each reply and owns the TLS session, so the client cannot |
| One text with several statements | The client would have to allow several statements in the application's own text. Prepared statements cannot have them |
| Connections with `autocommit = 0` | Removes `BEGIN`, but a single write needs autocommit for its deferred operations. That takes a third pool, or a round trip at each change |
| A hint on `BEGIN` only | Leaves one round trip per transaction |
| Hints for both, on the first statement | **Chosen.** Saves [11 µs of a replica node's CPU time](statement-cost.md#on-a-node) per write and read, and works with any driver that keeps comments |

## Decisions

- **A hint is never ignored.** The lexer and the template scanner count the comments that name one, and a count other than that of the hints that were read is error 1064.
- **The previous release ignores both.** It would commit each statement separately and without a key. So the Go client asks every connection for `@@ledger_hints`. Asking once per node would miss a downgrade.
- **A hinted key ends with its transaction.** An assigned key outlasts a transaction without writes, because drivers and pools roll back on their own. A hint is part of the transaction's own statement, so that reason
  does not apply, and a surviving key would reach the pool's next user.
- **`START_TRANSACTION()` does nothing in an open transaction.** A client can then repeat it until a statement succeeds, without knowing whether the failed ones were read.
- **A hint that was refused unread still protects the transaction.** It starts, and cannot commit writes until it has a key.
- **A hinted autocommit write counts as sent at the connection's last reply.** It may have been delayed past a fence. After `not_committed`, the Go client therefore uses `SET`.
- The key is not part of the cached text. In a prepared statement it is a parameter.

## COMMIT as a third hint

Half of `trade`'s transactions still ended with a round trip that carried only `COMMIT`. It had been [rejected](process-budget.md#bounds) for two reasons, and neither held.

- **A callback does not know its last statement.** It need not: `ExecLater` queues a write whose result the caller does not need, and the client sends it before the next statement or with the commit.
  A method that commits at once was rejected, because the callback could then fail after its commit.
- **Fences need no new rule.** A key's height already is that of the connection's last reply until the client has had to wait for another. So a first statement that also commits is fenced like an autocommit write.

The hint means the same as the text `statement; COMMIT`, which prepared statements cannot have: a failure stops before the commit, and leaves the transaction open. `LOAD DATA` cannot have it, because a driver reports a file's read error only after the reply.
The benchmark uses it only for writes that must change one row. It saves [6 to 10%](origin-cost.md#a-second-round) of an origin's CPU time per transaction.

Sending several queued writes together would save another 0.26 of 2.73 round trips, or an estimated 4%. It was not built: it needs prepared texts of several statements, and the application could not check their row counts before the commit.
