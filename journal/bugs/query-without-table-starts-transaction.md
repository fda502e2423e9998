# With `autocommit = 0`, a query without a table started the transaction

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of clients and connectors.
- **Symptom:** After a pool's `SELECT 1`, a read-only session read the snapshot of that query however old it was, `SET SESSION TRANSACTION` had no effect on the next statement, and `SET TRANSACTION` gave 1568.
- **Cause:** Every query created the session's transaction, which fixes the access mode and a read-only snapshot.
- **Fix:** A read that finds no open transaction ends its own unless it names a table or view, reads the catalog or calls `LEDGER_HEIGHT()`. Unlike in MySQL, `SAVEPOINT`, `SHOW CREATE` and a query of an absent table still start one, because the transaction depends on them.
- **Cost:** None.
- **Test:** `internal/sql/testdata/implicit_transactions.txt`.
