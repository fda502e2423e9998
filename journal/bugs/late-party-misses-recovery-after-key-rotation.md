# A recovery did not reach a party that was down while the other verifiers rotated their keys

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of earlier leads.
- **Symptom:** The party stayed in the old epoch, read the abandoned branch without a label and committed on it.
- **Cause:** It knew none of the other verifiers' keys, so no connection could carry the recovery.
- **Fix:** The [comparison](../gossip.md#nodes-with-different-memberships) carries recoveries. The search for the common height accepts any key at a member's address, because it verifies every batch.
- **Cost:** That of [the comparison](fork-hidden-by-key-rotation.md).
- **Test:** `TestRecoveryReachesALatePartyAfterKeyRotations` in `test/tamper/key_change_test.go`. The original reproduction passes.
