# Retired keys or a postdated batch revived an expired recovery

- **Status:** fixed
- **Severity:** lost data
- **Found by:** the project's own review. It is reproduced in unit tests only. In f416a5f a recovery never expired.
- **Symptom:** The holder of an approved, unused and expired recovery rolled the other nodes back, with a statement that retired verifier keys had signed, or that keys approved by
  retired administration keys had. A superseding one also worked with a genuine statement whose batch the other branch's log had postdated.
- **Cause:** The statement was verified with its own key changes, which can omit any rotation. Its time was the log's claim.
- **Fix:** A signature counts only if the node has retired neither its key nor the administration key that approved it. An expired authorization supersedes no branch
  that has a batch from after the expiry, so it can abandon only batches that it could have abandoned while it was valid.
- **Cost:** A node that returns after the expiry needs `proposal renew` if its superseded branch was written to after that, or if the quorum's statement depends on a key whose
  rotation the recovery undid and its party has not repeated. The node cannot tell either case from the attack.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism.
- **Test:** `TestOnlyThePartysOwnKeyMovesANode` in `internal/network/anchor/machine_test.go`, and `TestStatementOfAnotherBranchStopsANodeUntilItsAnchorDecides` in `internal/network/anchor/machine_test.go`.
