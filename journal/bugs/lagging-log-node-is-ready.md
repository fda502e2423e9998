# A log node was ready while far behind its leader

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of backup, upgrade, membership and recovery.
- **Symptom:** A rolling restart that waited for `/readyz` failed commits for 13 s.
- **Cause:** Any checkpoint of the current term counted, also one from before the restart.
- **Fix:** A follower is ready only if it holds a checkpoint that its leader announced in the last 2 s.
- **Cost:** None known.
- **Test:** `TestFollowerIsCatchingUpUntilItReachesARecentCheckpoint` in `internal/role/ordering/consensus/checkpoint_test.go`. The original
  reproduction passes.
