# A transaction that exceeds the SQL pool gets a retryable error while another holds part of the pool

- **Status:** open
- **Severity:** false refusal
- **Found by:** an independent model-run test of imports.
- **Symptom:** With a pool of 256 MiB and another open transaction with a row of 1 MB, `import --update` of 400 rows of 500 kB gets error 1637 instead of 1197, never splits its transaction, and exits with code 2 after 61 s. Without the other transaction it takes 5 s. Only pools of about 256 MiB or less are affected. No data is wrong.
- **Cause:** `reserveWriteMemory` reports a transaction as too large only if its size exceeds the pool's limit, but `GrowTo` already refuses it at the limit minus the other reservations.
- **Fix:** None was attempted, for lack of time. Next step: let the importer also split a transaction after repeated 1637 errors of the pool. Other clients need the server to distinguish the two cases, which is what the test checks.
- **Cost:** None.
- **Test:** The expected failure `TestOversizedTransactionIsTooLargeWhileAnotherHoldsMemory` in `internal/txn/memory_pool_test.go`.
