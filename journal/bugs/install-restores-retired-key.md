# `proposal install` of an unused recovery restored a retired key

- **Status:** fixed
- **Severity:** hang
- **Found by:** the project's own review. No release has this bug.
- **Symptom:** After a key rotation, installing a recovery that was never submitted succeeded. The node was then refused by its peers, and no command made its valid key current again.
- **Cause:** The command took the approval for the effect.
- **Fix:** Before it changes a file, it requires that the node has accepted the recovery, or that a party node on the recovered log accepts the earlier key.
- **Cost:** A refusal takes 15 s.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism.
- **Test:** `TestOnlyAPartysOperatorMovesItToARecovery` in `test/membership/recovery_test.go`, and `TestPartyReturnsFromAnUnusedRecoveryWithItsRotatedKey` in `test/membership/recovery_test.go`.
