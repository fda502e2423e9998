# After a recovery, party nodes ignored the next change of the membership

- **Status:** fixed
- **Severity:** security
- **Found by:** an independent model-run test of backup, upgrade, membership and recovery.
- **Symptom:** A node that was revoked in the new epoch kept receiving rows. Key changes on the abandoned branch were also undone without notice.
- **Cause:** The endpoint's membership still counted the abandoned changes, so the next recorded one did not look newer.
- **Fix:** The membership of a pending recovery is provisional, and the ledger's replaces it. A party whose node changes are abandoned gets the alarm
  `abandoned_key_change`.
- **Cost:** A node whose rotation was abandoned needs its operator to restore the earlier key and rotate again.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism.
- **Test:** `TestEmptyNodeWithAnAbandonedKeyFollowsARecoveryAfterLaterKeyChanges` in `test/membership/install_test.go`.
