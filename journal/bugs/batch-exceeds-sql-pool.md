# `BATCH LIMIT` gets error 1197 instead of using smaller transactions

- **Status:** not a bug
- **Severity:** false refusal
- **Found by:** an independent model-run test of imports.
- **Symptom:** With a SQL pool of 192 MiB, `BATCH LIMIT 1000 UPDATE` of 300 rows of 500 kB fails with error 1197 and changes nothing.
- **Cause:** The client chooses the rows of each transaction, as documented, and the server reduces that number for no limit.
- **Fix:** None; the error and `docs/guide/transactions.md` now say to lower the number.
- **Cost:** None.
- **Test:** `TestBatchThatExceedsThePoolSucceedsWithASmallerLimit` in `internal/sql/engine/transaction_memory_test.go`.
