# A retry after a refused execution stores other values than the client sent

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** a model-run review of the protocol against the source of MariaDB Connector/C.
- **Symptom:** After error 1637 or 1153 for a prepared statement, Connector/C 3.3 repeated the execution, and the `DOUBLE` 41.5 was stored as 4631037423076245504.
- **Cause:** The library sends parameter types once after they are bound, even if that execution fails. The server skipped the packet without reading them, and decoded the retry with the earlier types. An error in long data also returned before the types, and a skipped packet kept the statement's long data, to which the retry appended.
- **Fix:** `Conn.executeStatement` handles every execution, refused or not. It first records the types and always discards the long data. The prefix that is kept of a skipped packet covers the types. Checked with Connector/C and libmysqlclient 8.4 for both errors.
- **Cost:** A skipped execution keeps three more bytes per parameter.
- **Test:** `TestRetryAfterRefusedExecutionHasItsValues` in `internal/sql/wire/refusal_test.go`.
