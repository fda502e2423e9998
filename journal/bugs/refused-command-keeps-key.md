# A write that the protocol layer refused left its idempotency key to the next write

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of clients and connectors.
- **Symptom:** An `INSERT` under a key failed with error 1153, or with 1235 on a latin1 connection. Even after `ROLLBACK`, the connection's next write committed the key, so `LEDGER_OUTCOME` returned a receipt for the failed request.
- **Cause:** Package `wire` answered errors of a packet, its encoding or its parameters without calling the session.
- **Fix:** It calls `Session.RefuseCommand`, so the write ends its key like one with a syntax error. Of a skipped packet it keeps the first KiB. If that does not show whether the command writes, the key is treated as after a [failed prepare](failed-prepare-clears-key.md).
- **Cost:** After a skipped packet that cannot be classified, such as a query on a connection that allows several statements, a later transaction under the same `SET` gets error 1568.
- **Test:** `internal/sql/engine/refusal_test.go`.
