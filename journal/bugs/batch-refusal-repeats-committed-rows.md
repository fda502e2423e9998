# `BATCH LIMIT` gave a retryable error after it had committed rows

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the core under faults.
- **Symptom:** A driver retried error 1290 on another node, and half of the rows were updated twice.
- **Cause:** The statement kept the error number of its last transaction.
- **Fix:** After a committed transaction, error 1180 replaces 1213, 1290 and 1637. An unknown outcome always says how far the statement ran.
- **Cost:** None known.
- **Test:** `TestBatchWithCommittedRowsGivesNoRetryableError` in `internal/sql/engine/batch_test.go`. The original reproduction passes.
