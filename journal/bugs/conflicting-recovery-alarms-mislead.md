# `conflicting_recovery` was raised without limit, and by a valid recovery

- **Status:** fixed
- **Severity:** other promise
- **Found by:** the project's own review. No release has this bug.
- **Symptom:** Founders could raise one alarm for each recovery that their earlier quorum approved, and 256 of them hid any real one. A node
  that returned after a recovery's expiry raised the alarm and then followed the recovery.
- **Cause:** The alarm's subject was the recovery's hash. Peers sent every version of a recovery's notice, first the one without a statement.
- **Fix:** The subject is the party that sent the notice. A new version of the notice replaces the earlier ones.
- **Cost:** An acknowledged alarm returns if the party sends a conflicting recovery again after the ledger has grown.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism.
- **Test:** `TestStatementOfAnotherBranchStopsANodeUntilItsAnchorDecides` in `internal/network/anchor/machine_test.go`.
