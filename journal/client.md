# The client package and real clients

## Decisions

These were reasoned and then tested with faults; no alternative was timed.

| Problem | Rejected | Chosen |
|---|---|---|
| `LAST_RECEIPT()` through a pool can return another request's receipt | Pinning the connection for a second query: a further round trip, which can also be lost | The receipt is the commit's own result row |
| The reply to a commit is lost | Running the transaction again under the same key. It commits once, but its code sees its own earlier writes and may report "sold out" for a purchase that succeeded | `LEDGER_OUTCOME` first, and a retry only after `not_committed` |
| A paused node never closes its sockets | A read timeout, which also ends long queries | One probe connection per node; a failed probe closes the node's sockets |
| Reads stay on a stale node | The driver's `rejectReadOnly`, which reacts only to refused writes | The pool replaces a connection when a healthier node exists |
| Code ignores a statement's error after the server has rolled back, so later statements autocommit | Documenting it | The transaction keeps the error and fails all later statements |
| The function fails under the caller's key while an earlier call is in flight | A lookup before the first attempt only | `LEDGER_OUTCOME` before the error is returned |
| The driver ends a `LOAD DATA` file normally after a read error | Autocommit, which commits the part that was read | An explicit transaction, which is not retried with a reader |

Every write gets an idempotency key, which costs a round trip and a permanent row. Without one, a lost reply cannot be resolved,
because the client has not yet learned the transaction's hash.

## What real clients found

The server had been tested mostly with go-sql-driver. The shell, dumps, sysbench and PyMySQL worked at once. The other clients and the
import tests found these:

| Found by | Defect |
|---|---|
| Connector/J | `BOOLEAN` was not described with length 1, so it arrived as an integer |
| Sequelize | A duplicate-entry error showed the collation key (`'EXISTING'`), which the ORM passes on to users |
| mysql2 | `COM_CHANGE_USER` was refused |
| Import tests | A `DATE` converted to text gained `00:00:00` |
| `LOAD DATA` tests | `STR_TO_DATE` failed on `NULL`, and stored `NULL` for an invalid date instead of failing |

A dump from MariaDB 10.11 of `test/clients/testdata/all_types.sql` also loaded and gave the same rows, in one manual run.
