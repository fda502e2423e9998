# Bulk writes on slow links of the log make parties stale

- **Status:** partly fixed
- **Severity:** refusal
- **Found by:** the project's own [full-size runs](../full-size-runs.md#with-rules-and-with-slow-nodes-that-keep-single-address-clients).
- **Symptom:** While many clients write large values at once, some nodes label their reads stale and refuse writes, and commits can end with an unknown outcome. That lasts until the writes end.
- **Cause:** The leader's window admits at least 8 MiB, however slow the links are. Heartbeats wait behind those batches, and a node is stale after 2 s.
- **Fix:** The [smaller window](../bulk-write-window.md) suffices from about 10 MB/s per party on. Slower links need a window that follows their measured rate, which is not built.
- **Cost:** None measured.
- **Test:** `TestBulkWritesOnSlowLogLinksMakeNoPartyStale` in `test/simulation/bulk_writes_test.go` is expected to fail.
