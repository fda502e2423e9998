# `proposal install` refused a recovery that the parties followed

- **Status:** fixed
- **Severity:** refusal
- **Found by:** an independent model-run test of [an earlier fix](unused-recovery-stalls-empty-node.md), which extended this bug to every empty node.
- **Symptom:** The command found no party that follows the recovery once a majority of its log nodes was replaced, or every reachable party node had rotated its key. An empty node whose rotation the recovery undid could not return.
- **Cause:** The check verified the peers' keys and checkpoints against the membership at the recovery.
- **Fix:** It also accepts a peer that proves its key and its checkpoint with approved key changes. The checkpoint's changes must contain the recovery, and the peer must be a party node that accepts the node's key.
- **Cost:** Up to two more connections per peer and attempt. Peers of the previous release send no such proofs, so they count only with the keys at the recovery.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism.
- **Test:** `TestEmptyNodeWithAnAbandonedKeyFollowsARecoveryAfterLaterKeyChanges` in `test/membership/install_test.go`.
