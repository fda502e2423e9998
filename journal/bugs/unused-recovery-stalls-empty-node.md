# `proposal install` of an unused recovery left an empty node at height 0

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of [an earlier fix](installed-recovery-skips-authority-check.md).
- **Symptom:** The command succeeded. The node then reported only `no heartbeat from a log leader`, without an alarm.
- **Cause:** `install` exempted a node without data from its check that the recovery took effect. The node dialed log nodes that never ran.
- **Fix:** The exemption is gone, so the command refuses and changes no file.
- **Cost:** A recovery can be installed on an empty party node only after its submission.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism.
- **Test:** `TestEmptyNodesFollowARecoveryWithoutAnOperator` in `test/membership/install_test.go`, and `TestPartyReturnsFromAnUnusedRecoveryWithItsRotatedKey` in `test/membership/recovery_test.go`.
