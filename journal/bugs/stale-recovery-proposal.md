# An obsolete recovery proposal rolled every party back

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of backup, upgrade, membership and recovery.
- **Symptom:** A recovery that was approved during an outage and never needed was submitted after `replace-log`. All parties dropped the later rows
  and waited for log nodes that never ran.
- **Cause:** The node left out the recorded changes that competed with the recovery, and an approval had no expiry.
- **Fix:** Any recorded proposal voids the recovery. Its authorization expires after 72 hours by default, unless a quorum has countersigned the new
  epoch.
- **Cost:** A slow approval needs `proposal renew`.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism.
- **Test:** `TestOnlyAPartysOperatorMovesItToARecovery` in `test/membership/recovery_test.go`.
