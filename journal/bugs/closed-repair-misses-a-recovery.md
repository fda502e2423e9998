# A node that waited for a repair never applied a fork recovery

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of the [fix for damaged nodes in a recovery](damaged-node-exits-in-recovery.md).
- **Symptom:** A late node of the abandoned branch with one flipped bit stayed at "waiting for a peer to repair the damaged state".
- **Cause:** Damage that stops replay is repaired after the node's other work has ended, so the node neither fetched a recovery nor restarted for a stored one. Peers that have rolled back cannot prove versions under the abandoned root.
- **Fix:** During that repair the node compares ledgers with the other party nodes, and restarts once it has accepted a recovery. The rollback then discards or rebuilds the damaged part.
- **Cost:** One comparison per party node and second during such a repair.
- **Test:** `TestRecoveryReachesNodesThatWaitForARepair` in `test/tamper/damaged_recovery_test.go`.
