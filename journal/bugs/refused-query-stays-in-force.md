# A statement that `Client.Query` refused stayed in force on its connection

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of clients and connectors.
- **Symptom:** After `Query("START TRANSACTION READ ONLY")` had failed, later reads on that pooled connection used the old snapshot, without a stale label.
- **Cause:** The client noticed the missing label only after the server had run the statement, and returned the connection to the pool.
- **Fix:** A connection is discarded if a query returns no columns, as `Exec` already does.
- **Cost:** None.
- **Test:** `TestRefusedQueryLeavesNoTransactionOnItsConnection` in `client/client_test.go`.
