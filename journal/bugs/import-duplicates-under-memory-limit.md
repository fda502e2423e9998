# Overlapping runs of one import stored rows twice if only one exceeded a memory limit

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of connectors.
- **Symptom:** A file of 20,000 rows left 24,096 in a table without a key, after two runs on siblings with different `query_memory_mib`. Both succeeded. A killed run whose `COMMIT` was delayed had the same effect.
- **Cause:** Error 3170 split a chunk into several transactions, although it depends on the node and its load. The idempotency keys of a part and of the whole chunk do not exclude each other.
- **Fix:** Error 3170 halves the statement within its transaction, so the key stays. Only error 1197 splits a transaction.
- **Cost:** A fence for each chunk that exceeds the memory limit, as before. Runs can [still split differently](import-duplicates-with-different-splits.md).
- **Test:** `TestOverlappingRunsUnderDifferentMemoryLimitsImportEachRowOnce` in `internal/tool/importer/memory_limit_test.go`.
