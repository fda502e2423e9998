# Reports, warehouses and logs

## Problem

Existing reports needed `AS OF` on every table, no ODBC tool could list columns, and a warehouse had to copy each table by hand at a feed cursor's height. Logins, reads and refusals left no record.

## A past state for a connection

`ledger_as_of` replaces the snapshot on which the session begins its transactions, so views, `information_schema` and the plan cache needed no change.
Adding `AS OF` to each table in the binder would have kept today's views.

The wrong guess was that `mariadb-dump` could run `SET` when it connects. Version 10.11 has no `--init-command`, so the user name carries the height.
A dump prints nothing from the server but definitions and rows, so its height is a comment in `SHOW CREATE TABLE`. The first version marked every table, which would change every table's last line in a
framework's schema dump at each migration. Now only a transaction's first definition has it.

## `:=`

Connector/ODBC's `SQLColumns` assigns variables in the branches of a `CASE` and reads them in later columns. The grammar lacks the operator, and a text edit cannot find the end of its operand without parsing.
`OR` binds as loosely, so the edit is `_assign(@a) OR`, and the tree is corrected afterwards.

A read of a variable needs one type. With the type at the statement's start, `SET @t = 0; SELECT @t := @t + amount` would round every sum. Planning therefore repeats with the union of all assigned types.
An autocommit statement that runs again after a conflict first restores its variables.

Fuzzing the new edits found an older panic of the library at `SELECT''`.

## The feed's snapshot

A cursor that counts rows would reread the snapshot up to that count at each resumption, as cursors within a height do. It holds the table and the last key instead.
The first progress event fixes the height before any row, because a consumer that crashed and took a later snapshot would keep rows that were deleted in between.

With 3 million rows and 900 concurrent writes, an interrupted and resumed snapshot in Debezium's format took 3.9 s for 1.05 GB, and 3.6 s from cold storage. The node's anonymous memory grew by 6 and 17 MiB.
Applying the events gave the table's count and sum, with each `before` equal to the copy's row. One run each, on a busy 32-core machine.

The envelope and types were checked against the documentation of Debezium's MySQL connector, and not with Kafka Connect itself. Decimals are strings, because its default of scaled bytes cannot be read without the schema.

## Logs and the throttle

Redacting only statements on confidential tables would miss a literal in a failed statement, or one that is compared with a user variable. So no entry has any literal, and none has an error message, which can quote a value.

Delaying the answer to a wrong password stops no guesser with parallel connections, and locking the account lets anyone lock it. The throttle counts by user name and host, and successes do not refill it.
Its first version refused all logins between attempts, 6 s apart. A process that kept retrying an old password then took every attempt, and locked out its successor on the same host or behind the same proxy.
Logins now queue before their password is checked, so parallel connections still gain nothing. The price is 4 guesses a second in place of one in 6 s, so that 20 such connections fit in the queue's timeout.
