# An undone statement keeps its share of the SQL pool until its transaction ends

- **Status:** fixed
- **Severity:** false refusal
- **Found by:** an independent model-run test of imports.
- **Symptom:** An `UPDATE` exceeds the SQL pool and fails with error 1197. While its transaction stays open, another connection's `INSERT` of 5,000 short rows, or of one row of 900 kB, fails with the retryable error 1637. No data is wrong.
- **Cause:** Only `Transaction.Close` released the transaction's reservation. The transaction also kept the committed version of every undone row, which for a `DELETE` is nearly all of its memory.
- **Fix:** `RollbackTo` shrinks the reservation. Before that, it drops the committed rows of a table whose reads are coalesced, and coalesces the reads of one whose unwritten rows exceed a quarter of the pool. A refresh now adjusts the count of row bytes, which could become negative.
- **Cost:** A transaction that continues with coalesced reads conflicts more often.
- **Test:** `TestUndoneStatementReleasesPoolMemory` in `internal/txn/memory_pool_test.go`, and `internal/sql/engine/transaction_memory_test.go`.
