# A node of an earlier release that was down during an activation never exited

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of backup, upgrade, membership and recovery.
- **Symptom:** It stayed stale and logged "unknown configuration action tag=9".
- **Cause:** The commit frame of the old batches carried all later changes, one of which the node could not decode.
- **Fix:** The frame ends with the last change of the log keys, which is all that its checkpoint needs.
- **Cost:** If a log node is replaced after such a change, the old node cannot verify any current checkpoint. It stays stale, and serves no unlabeled
  read, until it is upgraded.
- **Test:** `TestCommitFrameOmitsChangesThatItsCheckpointDoesNotNeed` in `internal/network/relay/stream_test.go`. The original reproduction passes.
