# A second recovery of one epoch was accepted and ignored

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of backup, upgrade, membership and recovery.
- **Symptom:** When the first recovery's log never formed, repeating the procedure succeeded in every command, but no party followed the new log.
- **Cause:** A node identified a recovery by its epoch number.
- **Fix:** A node identifies it by its proposal hash, and `proposal create recover-fork` supersedes the recovery that is pending at its node.
- **Cost:** Nodes of the previous release still ignore the second recovery.
- **Test:** `TestSecondRecoveryFormsALogFromDifferentApprovals` in `test/membership/recovery_test.go`. The original reproduction passes.
