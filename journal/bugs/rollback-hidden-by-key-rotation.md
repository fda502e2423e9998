# A rollback was not flagged if it removed the rotation of every party node's key

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of auditing.
- **Symptom:** The log ran at a lower height than the verifiers held, and the party nodes were only stale.
- **Cause:** The log refused all their keys, so none received a checkpoint or a heartbeat.
- **Fix:** Log nodes answer a [comparison](../gossip.md#nodes-with-different-memberships) with their checkpoint and heartbeat. A conflicting checkpoint proves the fork, and a leader that only claims a shorter log raises `withheld`.
- **Cost:** That of [the comparison](fork-hidden-by-key-rotation.md).
- **Test:** `TestRollbackOfAllKeyRotationsIsFlagged` in `test/tamper/key_change_test.go`, and `TestIdleRollbackOfTheVerifierKeyRaisesWithheld` in `internal/role/verifier/witness_test.go`. The original reproduction passes.
