# A node accepted a withdrawn or expired recovery after `proposal install`

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After the installation of a recovery that was never submitted, the node was stale without an alarm. It then accepted that recovery, although it was withdrawn or expired, and abandoned receipted rows.
- **Cause:** The node skipped the authority check for a recovery in its membership file. `install` checked that a recovery took effect only if it [restored a key](install-restores-retired-key.md).
- **Fix:** The node skips the check only if a quorum has countersigned the recovered ledger. `install` makes its check for every party node, [also an empty one](unused-recovery-stalls-empty-node.md).
- **Cost:** A refusal takes 15 s. An installation no longer replaces the renewal of an expired recovery that has no quorum statement. The fix caused [another bug](membership-file-voids-recovery-statement.md), which is fixed too.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism.
- **Test:** `TestOnlyAPartysOperatorMovesItToARecovery` in `test/membership/recovery_test.go`.
