# `BATCH LIMIT` evaluates a random condition twice, and restarts `RAND(seed)`

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of clients' requests against the promises.
- **Symptom:** On 10,000 rows, `BATCH LIMIT 100 UPDATE ... WHERE RAND() < 0.1` changed about 100 instead of 1,000, and `SET draw = RAND(7)` stored only 100 distinct values. Release f416a5f has both. `LAST_RECEIPT()` changed during the statement. Error 1197 of a later transaction lacked the advice to lower the limit.
- **Cause:** The query for the keys and each transaction both evaluate the condition, and each transaction is a new execution. The error with the progress replaced the one from which the advice is derived.
- **Fix:** Before any write, error 1235 refuses a volatile function in the condition, and `RAND(seed)` and `LAST_RECEIPT()` anywhere, also in views. The error with the progress includes the advice.
- **Cost:** Harmless uses are refused too: `RAND(column)`, and `SLEEP` or `LEDGER_OUTCOME` in the condition.
- **Test:** `TestBatchRefusesFunctionsThatItWouldEvaluateDifferently` and `TestLaterTransactionOfABatchAdvisesALowerLimit` in `internal/sql/batch_test.go`.
