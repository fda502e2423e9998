# A transaction that exceeds the SQL pool gets a retryable error while another holds part of the pool

- **Status:** fixed
- **Severity:** false refusal
- **Found by:** an independent model-run test of imports.
- **Symptom:** With a pool of 256 MiB and another open transaction with a row of 1 MB, `import --update` of 400 rows of 500 kB gets error 1637 instead of 1197, never splits its transaction, and exits with code 2 after 61 s. Without the other transaction it takes 5 s. Only pools of about 256 MiB or less are affected. No data is wrong.
- **Cause:** `reserveWriteMemory` reports a transaction as too large only if its size exceeds the pool's limit, but `GrowTo` already refused it at the limit minus the other reservations.
- **Fix:** A transaction that holds over half of the pool may grow to the pool's limit, so it either fits or gets error 1197. A first fix required three quarters, which refused a transaction as overloaded that held twice as much as all others.
  If the others hold most of the pool, they are the cause and the error is 1637. The node cannot learn the size without holding the rows. Reporting 1197 at a lower size was rejected, because a transaction that fits would get a final error.
- **Cost:** The transactions can exceed the pool by half. The limit of 256 MiB on one transaction's rows confines that to pools below about 550 MiB.
- **Test:** `TestOversizedTransactionIsTooLargeWhileAnotherHoldsMemory` and `TestOversizedTransactionIsTooLargeUnlessOthersHoldMostOfThePool` in `internal/txn/memory_pool_test.go`.
