# An empty node accepted an expired recovery, and completed a quorum for it

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run check of the fixes to recoveries.
- **Symptom:** One of three verifiers followed an approved recovery that had expired unused. Another party's verifier accepted it after a disk replacement, both countersigned it, and the whole network rolled back. An empty replica node acknowledged writes on that branch.
- **Cause:** The expiry did not apply to a node without batches above the surviving height, although a shorter ledger does not show where the others end.
- **Fix:** Such a node needs an unexpired authorization, a quorum statement, or the recovery in its membership file. A ledger that ends exactly at the surviving height still suffices. An independent model-run check showed that the fix covers only notices: a node that reaches neither the log nor a sibling copies the recovery's batch from another party, and `CheckBranch` has no expiry check. That was not attempted. The same path delivers a legitimate expired recovery in a network of two parties, which would then need a renewal. An empty node also cannot know of a withdrawal that its membership file lacks. A third open case is a recovery from before format version 3. Earlier releases pass on neither an authorization nor a statement, so a new node cannot tell their valid recovery from an expired one. The activation voids such proposals for every node whose ledger or membership file has it.
- **Cost:** If a recovery expires before its submission, a lagging node needs `proposal renew` or a quorum statement. In a network of two parties, so does one with an abandoned batch that missed two recoveries and returns after their expiry.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism: a node follows no recovery that its own party has not chosen, and one without a quorum statement takes no write.
- **Test:** `TestEmptyNodeRefusesARecoveryThatOnlyAnotherPartyChose` in `test/simulation/branch_scenarios_test.go`.
