# A lagging log node's checkpoint made a pruned replica node wait for its verifier

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of the network fixes.
- **Symptom:** The verifier was paused, and a log node that had lagged below the pruned height became the leader. The replica node refused writes with error 1290 for several seconds.
- **Cause:** The link to that log node compared its old checkpoint with the pruned root, and read no batches or heartbeats until the request to the verifier timed out.
- **Fix:** That comparison runs in the background. Omitting it would hide a fork at a pruned height.
- **Cost:** One goroutine per party node.
- **Test:** `TestSourceThatWasAtAPrunedHeightIsFollowedWithoutTheVerifier` in `internal/network/relay/comparison_test.go`. `TestForkAtAPrunedHeightYieldsEvidence` shows that the comparison still runs.
