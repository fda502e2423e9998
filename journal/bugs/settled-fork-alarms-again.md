# A fork that a recovery had settled raised an alarm on each new disk

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of backup, upgrade, membership and recovery.
- **Symptom:** A node with an empty disk raised `fork` in epoch 2, for which the runbook prescribes another recovery.
- **Cause:** Nodes offered and accepted evidence regardless of its epoch.
- **Fix:** Evidence against a replaced log is neither offered nor taken from peers. Handing it in over HTTP still raises a local alarm.
- **Cost:** None known. A peer of the previous release still offers such evidence.
- **Test:** `TestSettledForkRaisesNoAlarmAtOtherNodes` in `internal/network/integrity/forked_state_test.go`. The original reproduction passes in a
  copy whose set-up passes `--allow-data-loss`.
