# The test of a sealed ledger's size failed on a loaded machine

- **Status:** fixed
- **Severity:** intermittent test
- **Found by:** the project's own tests.
- **Symptom:** It measured 16 to 18 local bytes per sealed batch, against a limit of 16, in 4 of 15 runs.
- **Cause:** The test compares two sizes. Each includes the last chunks of the index and the tree, whose boundaries followed the timing of background sync points.
- **Fix:** The test flushes after each batch, with the same limit and workload. All 20 runs then measured the same 16,122 bytes, or 10 per batch.
- **Cost:** None in the product.
- **Test:** `TestSealedBatchesLeaveFewBytesOnTheLocalDisk` in `internal/storage/ledger/pack_test.go`.
