# During a split, a node with a replaced disk can contradict its own party

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** While two recoveries compete, an empty node without a current membership file follows the other parties' branch if only that has a join point, or if no node of its party answers. It raises `conflicting_recovery`, but misses its siblings' commits without the stale label, commits their idempotency keys again and grants their named locks.
- **Cause:** It takes a join point or a recovery before it has received its party's recovery.
- **Fix:** At first none. An attempt first stored the recovery of the party's own nodes, and was undone: an empty ledger cannot show that a recovery was withdrawn, so one misled verifier then led the node away from its sibling and the quorum. A next attempt should check that recovery against the key changes of the party's checkpoints. Waiting for a node of the party would keep one that has lost all its disks from starting. Becoming stale while a sibling disagrees would let one misled node stop its whole party.
- **Cost:** None.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism: an empty node takes its branch from its own files or its party's anchor, and no batch of another one.
- **Test:** `TestEmptyNodeThatStartsAloneDuringASplitAgreesWithItsParty` in `test/membership/competing_branches_test.go`, and `TestEmptyNodeAgreesWithItsPartyWhileRecoveriesCompete` in `test/simulation/branch_scenarios_test.go`.
