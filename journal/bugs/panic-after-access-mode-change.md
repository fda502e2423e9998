# An INSERT panicked after the session's access mode changed inside a transaction

- **Status:** fixed
- **Severity:** crash
- **Found by:** an independent model-run test of transactions.
- **Symptom:** The connection closed after `SET SESSION TRANSACTION READ WRITE` in a read-only transaction.
- **Cause:** Writes checked the session's default mode instead of the open transaction's.
- **Fix:** The mode is fixed when the transaction starts.
- **Cost:** None known.
- **Test:** `TestScripts` in `internal/sql/script_test.go`, with `internal/sql/testdata/transactions.txt`. The original reproduction passes.
