# A join waited for eight syncs in sequence per small or dropped table

- **Status:** fixed
- **Severity:** hang
- **Found by:** a long run of the fault suite on an overloaded machine.
- **Symptom:** Joining 3,000 rows took 35 to 50 s, so the node missed the suite's limit for recovery.
- **Cause:** A small table stays in the state after it is dropped. Each took 17 syncs, and the 8 for its log and bitmaps ran one after another.
- **Fix:** Up to 256 tables share the commits of their bitmaps, and the logs are flushed in parallel. With 10 ms per sync, a test with 150 dropped tables takes 5 s instead of 17 s.
  Each table still takes 11 syncs, most of them in parallel with those of other tables.
- **Cost:** None. The joined state has the same content.
- **Test:** `TestJoinCommitsTheBitmapsOfSmallTablesTogether` in `internal/storage/state/join_test.go`.
