# `SET foreign_key_checks = 1` committed the open transaction

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of clients.
- **Symptom:** Rows written between `BEGIN` and `ROLLBACK` were stored.
- **Cause:** The statement ran `ALTER TABLE` for each postponed key, with its implicit commit.
- **Fix:** It validates keys only if no write transaction is open, and without the client's transaction, idempotency key or receipt.
- **Cost:** Inside a transaction the keys stay unvalidated, with a warning, until the statement is repeated. They are enforced for new writes.
- **Test:** `TestScripts/unvalidated_keys` in `internal/sql/script_test.go`. The reproduction passes.
