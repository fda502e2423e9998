# `COMMIT` under an idempotency key failed with error 1197 after every statement had been accepted

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of connectors.
- **Symptom:** A transaction that filled `max_transaction_bytes` was rolled back at `COMMIT`. No release has the bug.
- **Cause:** The request record was added only at the commit.
- **Fix:** Each statement reserves the record's size, so the statement that exceeds the limit fails and the transaction stays open.
- **Cost:** A transaction with a key can write 2.5 KiB less. After about 100 further failed statements at the limit, the next ones are refused and [only counted](repetition-mismatches-refused-statements.md).
- **Test:** `TestRequestRecordCountsTowardTheTransactionSize` in `internal/sql/engine/request_test.go`.
