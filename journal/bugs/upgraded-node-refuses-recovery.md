# An upgraded node refused a valid recovery that a peer of the second release passed on

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of recoveries. No release has this bug.
- **Symptom:** An upgraded replica node with abandoned batches raised `conflicting_recovery`, and then followed the recovery. If all verifiers ran
  f416a5f, it stayed on the abandoned branch.
- **Cause:** f416a5f passes on a recovery without its authorization or statement. The node took that notice as all there is, and polled only verifiers for others.
- **Fix:** While it refuses a recovery, a node compares with every party node, and takes a quorum statement from the verifiers' join points, which f416a5f
  serves too. It raises the alarm only if it still refuses after 5 s.
- **Cost:** The alarm comes 5 to 8 s later. While the parties are split, each node makes one connection per party node every 30 s.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism.
- **Test:** `TestUpgradedNodesKeepAndContinueARecoveryOfThePreviousRelease` in `test/upgrade/recovery_test.go`.
