# The test of a lagging follower failed under the race detector

- **Status:** fixed
- **Severity:** intermittent test
- **Found by:** the project's own tests.
- **Symptom:** The node moved to the leader instead of the other follower, in 5 of 96 runs on a loaded machine.
- **Cause:** The other follower sometimes connected first and delivered the first batch slowly, so the node correctly avoided it for a while. The test also read the source before it had changed, if the second stream delivered the batch.
- **Fix:** The node starts with the first batch, and the test waits until the source changes. The new source must still be the other follower. Then 600 of 600 such runs passed.
- **Cost:** None in the product.
- **Test:** `TestPartyMovesFromALaggingFollowerToAnotherFollower` in `internal/network/relay/assignment_test.go`.
