# A repeated recovery was directed to the shortest ledger

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of the fixes to fork recovery.
- **Symptom:** After a recovery that abandoned batches and whose log never formed, `proposal create recover-fork` failed on every complete node. It named a
  lagging node instead, where the proposal discarded countersigned rows. No release has this bug; f416a5f ignored every second recovery.
- **Cause:** Rewinding a ledger removes its checkpoint, and `/v1/membership` then reported height 0. The command did not read the pending recovery's surviving height.
- **Fix:** A node without a checkpoint reports its committed height. The command refuses below the pending recovery's surviving height, and surveys
  that recovery's log instead of the replaced one.
- **Cost:** None known.
- **Test:** `TestSecondRecoveryKeepsTheSurvivingBatchesOfTheFirst` in `test/membership/recovery_test.go`. The original reproduction passes.
