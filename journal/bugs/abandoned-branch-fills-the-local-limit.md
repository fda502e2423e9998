# A large abandoned branch stopped a node with a local limit

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of a fork recovery below evicted data.
- **Symptom:** After `vinterdb anchor`, a verifier with `max_local_mib = 64` had a branch file of 43 MiB and stored no further batch. With two parties, no quorum ever countersigned the new branch.
- **Cause:** The limit counted `branches`, which never moves to the archive. By reading, `state.damaged` could stop a rebuild in the same way, because it stays until its replacement is complete.
- **Fix:** The limit excludes both directories. The levels of the disk itself still include them.
- **Cost:** `data_dir` can exceed the limit by their size.
- **Test:** `TestLimitExcludesAbandonedBranchesAndADamagedState` in `internal/storage/diskspace/monitor_test.go`.
