# Overlapping runs of one import stored rows twice if they split a chunk differently

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the fixes to storage and imports.
- **Symptom:** A file of 8,000 rows just below `max_transaction_bytes` left 12,096 in a table without a key, after two runs on siblings with different `query_memory_mib`. Both succeeded.
- **Cause:** The keys of a part and of its chunk did not exclude each other. The [first fix](import-duplicates-under-memory-limit.md) assumed that all runs get error 1197 alike, but failed statements enlarge the request record, which counts toward the limit.
- **Fix:** Before its `COMMIT`, a transaction fences the keys of all other transactions that can start at its first row. If one has committed, it rolls back and continues after that one's rows. The reason for a split no longer matters.
- **Cost:** Up to 14 concurrent fences per transaction, each with a connection, a ledger position and a stored key. 200,000 rows took 2.3 to 2.9 s before and after. A file whose rows all have a unique key needs none: by reading, a run with another split stops at a duplicate key and can be repeated.
- **Test:** `TestOverlappingRunsWithDifferentSplitsImportEachRowOnce` in `internal/tool/importer/split_test.go`.
