# An expired idempotency key stopped a verifier during an outage of its archive

- **Status:** fixed
- **Severity:** crash
- **Found by:** an independent model-run test of open leads.
- **Symptom:** The verifier exited with "the archive is unavailable", and again after each restart. Any party could cause that with a key of its own.
- **Cause:** Replay prefetched the key from its expired bucket, which only the archive has, although it never reads that bucket.
- **Fix:** The prefetcher skips expired buckets, by the same test with which sealing selects them.
- **Cost:** None known.
- **Test:** `TestKeyOfAnExpiredBucketIsNotPrefetchedFromTheArchive` in `internal/storage/state/seal_test.go`.
