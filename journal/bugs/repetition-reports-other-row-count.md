# A repetition reported another row count than its first attempt

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of transactions.
- **Symptom:** A DELETE with a cascade reported 1 row, and its repetition 4.
- **Cause:** The repetition returned the ledger's count of writes.
- **Fix:** A repetition returns the recorded count. A commit from before format version 3 has no such count, so its repetition still reports the ledger's.
- **Cost:** That of the [request record](pooled-key-drops-write.md).
- **Test:** `TestScripts` in `internal/sql/script_test.go`, with `internal/sql/testdata/idempotency.txt`. The original reproduction passes.
