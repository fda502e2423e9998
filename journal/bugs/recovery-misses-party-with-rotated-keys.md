# A recovery did not reach a party that had rotated its keys on the abandoned branch

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of earlier leads.
- **Symptom:** The party kept serving and extending the abandoned branch without an alarm.
- **Cause:** The nodes of the surviving branch refused its keys, so no connection could carry the evidence or the recovery.
- **Fix:** The [comparison](../gossip.md#nodes-with-different-memberships) gives recoveries to a key of any branch, so the party leaves the abandoned log.
- **Cost:** The surviving branch does not record the party's keys, so its nodes get no batches until it does.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism.
- **Test:** `TestComparisonOffersStatementsToAKeyOfAnotherBranch` in `internal/network/integrity/comparison_test.go`, and `TestRecoveryReachesALatePartyAfterKeyRotations` in `test/tamper/key_change_test.go`.
