# Log nodes that were rebuilt from different quorums of approvals formed no log

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of backup, upgrade, membership and recovery.
- **Symptom:** Every command succeeded, but the followers refused the leader's first batch.
- **Cause:** The header of the recovery batch covers the approvals, so the nodes held different entries with equal term and height.
- **Fix:** Before their first consensus message, rebuilt nodes exchange that change and adopt a final copy, or else the one with the lowest hash.
- **Cost:** One more service between log nodes. All new log nodes of a recovery must run this release.
- **Test:** `TestSecondRecoveryFormsALogFromDifferentApprovals` in `test/membership/recovery_test.go`. The original reproduction passes.
