# `NOWAIT` and `SKIP LOCKED` ignored uncommitted writes, shared locks and large selections

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of row locks.
- **Symptom:** `NOWAIT` returned a row that another open transaction had updated, deleted, read `FOR SHARE`, or locked with a `FOR UPDATE` that scanned more than 64 rows or followed 1,024 others.
- **Cause:** None of these took a lock.
- **Fix:** They take a lock that only the two options respect. [The limit per transaction](claims-ignore-rows-beyond-lock-limit.md) remains.
- **Cost:** One entry in the node's lock table per updated or deleted row outside autocommit. `FOR UPDATE` and `FOR SHARE` read up to 4,096 matching rows twice, and `FOR SHARE` loses the same scan optimizations as `FOR UPDATE`. The effect on throughput was not measured.
- **Test:** `TestClaimRefusesRowsOfWritesSharedLocksAndLargeSelections` in `test/replica/remote_locks_test.go`. The original reproduction passes.
