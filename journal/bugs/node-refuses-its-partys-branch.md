# A late or empty node refused its party's branch

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of trust anchors.
- **Symptom:** After a recovery, a node stayed `stopped` beside following siblings if it had missed a `set-admin-key` or lost all its files after one, if the recovery abandoned its party's removal,
  or if the previous release had done the recovery and the node lost its disk without a writable `trust` directory, as under that release's systemd units.
- **Cause:** A node copies no batch of another branch, and accepted only an anchor signed by the administration key in its own membership. That key was outdated or absent, or the party had no anchor.
- **Fix:** The node also accepts a successor that its known key approved in the anchor's changes, and the key that a removed party last had. A node without a batch takes a countersigned `recover_fork` from a sibling that follows it without an anchor.
- **Cost:** One more kind of notice. A key that exists only on the abandoned branch still moves no node that never knew it.
- **Test:** `TestNodesThatMissedAnAdminKeyReplacementFollowARecovery` and `TestRemovedPartyKeepsItsLedgerAfterARecovery` in `test/membership/admin_key_recovery_test.go`, and `TestUpgradedNodesKeepAndContinueARecoveryOfThePreviousRelease` in `test/upgrade/recovery_test.go`.
