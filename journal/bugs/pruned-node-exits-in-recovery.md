# A pruned replica node exited during a recovery

- **Status:** fixed
- **Severity:** crash
- **Found by:** an independent model-run test of backup, upgrade, membership and recovery.
- **Symptom:** The node exited with "this node has pruned the requested history" while its verifier was rolling back too.
- **Cause:** The rollback read a pruned value through the verifier, and its failure was fatal.
- **Fix:** A rollback that needs unreachable history gives way to a rebuild of the state from peers.
- **Cost:** The rebuild copies the live rows over the network; not measured.
- **Test:** `TestRollbackWithoutTheVerifierAsksForARebuild` in `internal/party/statesync/rollback_test.go`. The original reproduction passes.
