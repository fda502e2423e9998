# A transaction that alone exceeded the SQL pool got a retryable error

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the fixes to storage and imports.
- **Symptom:** With a pool of 256 MiB, an update of 400 rows of 500 kB got error 1637 on an idle node. `import --update` retried for a minute instead of splitting, and failed.
- **Cause:** Every refusal of the pool counted as overload. Since a write [reserves its own row](memory-limits-are-soft.md), a pool of at most 256 MiB refused before the transaction's own limit did.
- **Fix:** A transaction that needs more than the whole pool gets error 1197.
- **Cost:** Error 1197 can depend on the node's memory.
- **Test:** `TestTransactionsShareAMemoryPool` in `internal/txn/transaction_test.go`.
