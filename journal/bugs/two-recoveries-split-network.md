# Two recoveries of one epoch split the network without an alarm

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of earlier tests' open leads.
- **Symptom:** One party followed a recovery that the others never received, and they made another. Both sides acknowledged writes.
- **Cause:** Each side took the other's recovery for its own, because the epoch numbers were equal.
- **Fix:** Both sides raise `conflicting_recovery`. `proposal renew --supersede` moves one side to the other, whose receipts then get the verdict
  `abandoned`.
- **Cost:** Writes continue on both sides until the parties decide. Stopping them would let the holder of any unused approval halt the network.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism.
- **Test:** `TestSecondQuorumStopsTheFirstBranchUntilItsPartyLeaves` in `test/membership/competing_branches_test.go`.
