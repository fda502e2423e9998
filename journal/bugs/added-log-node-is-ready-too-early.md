# The successor of a single log node was ready while it still needed the old node

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of the network fixes, and an intermittent failure of `TestReplaceLogNodes`.
- **Symptom:** The old node was killed right after its successor's first 200 from `/readyz`. The log then had no leader until the old node ran again.
- **Cause:** The successor was ready as a follower in the joint configuration, where its election needs the old node's vote.
- **Fix:** An added node is ready only once the batch that ends the joint configuration has a checkpoint. Before that, a power loss could restore the joint configuration.
- **Cost:** Readiness waits for one more batch; in a log of one node, for an election and two batches.
- **Test:** `TestAddedNodeIsJoiningUntilItNeedsNoPredecessor` in `internal/role/ordering/consensus/voters_test.go`.
