# Each refused deletion of a parent row rescans its deleted children, without charge

- **Status:** fixed
- **Severity:** hang
- **Found by:** a model-run review of the changed tests, which saw that `TestDeletedChildKeysCountAsWork` covers only format version 2.
- **Symptom:** A parent had one child, followed by 200,000 deleted ones. Replaying 200 refused deletions of it took 8.3 s of CPU time for 260,200 units of work, so one party could delay every node. For a foreign key on a prefix of the primary key this was new in format version 3; a secondary index had it in every version.
- **Cause:** Replay caches the empty range before the row that a scan returns. But the scan also passed removed entries after that row, to read four entries ahead, to merge the LSM with the index buffers, and to probe for the LSM's own gaps. A foreign key that a job was adding used no cache at all.
- **Fix:** A writer's forward scan passes no removed entry beyond the row that it returns, so the cache covers all of its time. The cache also serves a job's target, except for its unique indexes and those that the job builds. The same deletions now take 4 ms. No outcome or charge changes. Charging for deleted keys would again make such a parent undeletable, and a capped charge would not bound the time.
- **Cost:** Replay's key checks no longer prefetch rows or discover the LSM's gaps; one run of `BenchmarkJob` on a busy machine showed no difference beyond its noise. A range is passed once more after a restart or after the cache overflows, and each time if that takes under 100 µs.
- **Test:** `TestRepeatedChecksDoNotRescanDeletedChildren` in `internal/replay/deleted_children_test.go`, of which five cases took 5 to 15 s and now take under 0.1 s. `TestChildInACachedGapOfAJobTargetFailsTheJob` checks the cache's new use.
