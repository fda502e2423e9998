# An undone statement keeps its share of the SQL pool until its transaction ends

- **Status:** open
- **Severity:** false refusal
- **Found by:** an independent model-run test of imports.
- **Symptom:** An `UPDATE` exceeds the SQL pool and fails with error 1197. While its transaction stays open, another connection's `INSERT` of 5,000 short rows, or of one row of 900 kB, fails with the retryable error 1637. No data is wrong.
- **Cause:** Only `Transaction.Close` releases the transaction's reservation. The rollback of a statement does not shrink it.
- **Fix:** None was attempted, for lack of time. Next step: shrink the reservation to `estimateMemory` in `RollbackTo` and `undoStatement`, after checking that nothing retains the undone rows.
- **Cost:** None.
- **Test:** The expected failure `TestUndoneStatementReleasesPoolMemory` in `internal/txn/memory_pool_test.go`.
