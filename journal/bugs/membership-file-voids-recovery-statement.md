# A late node with a current membership file refused a countersigned recovery

- **Status:** fixed
- **Severity:** refusal
- **Found by:** an independent model-run test of [an earlier fix](installed-recovery-skips-authority-check.md), which caused it. No release has it.
- **Symptom:** A node with abandoned batches that returned after the recovery's expiry stayed stale and raised `conflicting_recovery`, if a countersigning verifier had since rotated its key.
- **Cause:** The node ignored the recovery's statement, because its membership file retired one of the keys. It found no newer one, because it asked for an epoch after the file's.
- **Fix:** A statement shows that a recovery in the membership file took effect if the changes before it are a prefix of that file. That gives retired keys nothing new: the node accepts the same statement with a file that ends there. The node also asks for statements after its ledger's epoch. That alone was the first attempt; it failed when no quorum had countersigned since the rotation, because another verifier was down.
- **Cost:** None.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism.
- **Test:** `TestEmptyNodesFollowARecoveryWithoutAnOperator` in `test/membership/install_test.go`.
