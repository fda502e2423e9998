# A write stored NULL or an abort's receipt for `LAST_RECEIPT()`

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of transactions.
- **Symptom:** An autocommit INSERT stored NULL, and a transaction that the server retried stored the receipt of its hidden attempt.
- **Cause:** The session cleared or replaced its last transaction before the statement ran.
- **Fix:** Every attempt sees the value from before the transaction. A transaction whose writes change nothing clears it.
- **Cost:** None known.
- **Test:** `TestScripts` in `internal/sql/script_test.go`, with `internal/sql/testdata/transactions.txt`. The original reproduction passes.
