# The parties could not return to a superseded recovery

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the fixes to fork recovery.
- **Symptom:** One party followed recovery B, which superseded A, while the others followed A. It refused A even after all parties had renewed A with
  `--supersede B`, and raised no `conflicting_recovery`. No release has this bug; f416a5f has the split, but no `renew`.
- **Cause:** A node refused a superseded recovery without reading its new authorization.
- **Fix:** If each recovery supersedes the other, the later authorization wins, subject to the usual checks of authority and age. So one side
  follows the other, or raises `conflicting_recovery` because those checks fail.
- **Cost:** The order depends on the clocks of the machines that ran `create` and `renew`. The refusal names the time to exceed.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism.
- **Test:** `TestSecondQuorumStopsTheFirstBranchUntilItsPartyLeaves` in `test/membership/competing_branches_test.go`, and `TestPartyReturnsFromAnUnusedRecoveryWithItsRotatedKey` in `test/membership/recovery_test.go`.
