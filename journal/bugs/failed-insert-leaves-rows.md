# A split INSERT that violated a constraint left its earlier rows

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of documented behavior.
- **Symptom:** Under `unique_checks = 0`, an INSERT of 25,001 rows failed with 1062 and stored 25,000.
- **Cause:** Each chunk was checked only when its turn came.
- **Fix:** All chunks first run in one transaction that is rolled back, with the foreign key checks that replay would make after each.
- **Cost:** The rows are evaluated twice (not measured) and must fit in the memory of one open transaction, and generated IDs skip as many values. A concurrent write or a fault can still stop the statement between two chunks, which its error states: no transaction may exceed `max_transaction_writes`.
- **Test:** `TestSplitInsertChecksAllRowsBeforeItCommitsAny` in `internal/sql/batch_test.go`. The reproduction passes.
