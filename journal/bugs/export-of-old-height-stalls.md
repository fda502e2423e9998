# An export or scan of a sealed height took time in proportion to the later history

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of old and large networks.
- **Symptom:** The export of 1,000 rows timed out after two minutes once the table had gained 300,000 more, and `AS OF` was as slow.
- **Cause:** A past scan follows the versions of every later key, in key order. Each such read decompressed a frame of the archive.
- **Fix:** An export of a sealed height derives the live bitmap from a sequential read of the versions up to it. Any other scan of such a height builds a Bloom filter of the keys of those versions once that pays off, and skips later keys. Storing each key's first version in the index would also work, but needs a migration.
- **Cost:** A filter takes up to 32 MiB outside `storage.cache_mib`, and the store keeps the newest. A scan still visits each later index entry, and can still decompress a frame for each returned row that changed later.
- **Test:** `TestScanOfASealedHeightReadsNoVersionOfMostLaterKeys` and `TestLiveBitsOfASealedHeightAreReadSequentially` in `internal/storage/state/seal_test.go`. The original reproduction passes.
