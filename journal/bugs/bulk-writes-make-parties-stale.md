# Bulk writes on slow links of the log make parties stale

- **Status:** partly fixed
- **Severity:** refusal
- **Found by:** the project's own [full-size runs](../full-size-runs.md#with-rules-and-with-slow-nodes-that-keep-single-address-clients).
- **Symptom:** While many clients write large values at once, some nodes label their reads stale and refuse writes, and commits can end with an unknown outcome. That lasts until the writes end.
- **Cause:** The leader's window admits at least 1 MiB and one more submission, however slow the links are. They cross the leader's link and then a follower's. Heartbeats wait behind them, and a node is stale after 2 s.
- **Fix:** A [window that follows the replayed rate](../bulk-write-window.md#a-window-that-follows-the-rate) suffices from about 3 MB/s per party on. Slower links need smaller transactions.
- **Cost:** None measured.
- **Test:** `TestBulkWritesOnVerySlowLogLinksMakeNoPartyStale` in `test/simulation/bulk_writes_test.go` is expected to fail.
