# A node reported itself as ready just before it restarted for a recovery

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an intermittent failure of `TestPartiesReturnAfterARecoveryAbandonedTwoRotationsAndAnAdmission`.
- **Symptom:** A new node of a recovered network became ready, and then closed its clients' connections.
- **Cause:** A node restarts 200 ms after it accepts a recovery that its ledger lacks. Neither its status nor the stale label depended on that, and it could catch up meanwhile.
- **Fix:** The node is stale from the acceptance until the restart. If its ledger reaches the recovery while that is being stored, it does not restart.
- **Cost:** One lock per check of staleness.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism.
- **Test:** `TestNodeIsStaleBetweenAcceptingAnAnchorAndItsRestart` in `internal/party/partynode/recovery_test.go`.
