# A node with undetected damage exited in a fork recovery, and at every later start

- **Status:** fixed
- **Severity:** crash
- **Found by:** an independent model-run test of the archive and of damaged disks.
- **Symptom:** "recover from a fork: ... corrupt data" after one flipped bit or one missing archive object that the scrub had not reached.
- **Cause:** The rollback reads every version, every abandoned batch and the last common header, and runs before any repair starts.
- **Fix:** A damaged state is rebuilt. A damaged abandoned batch is omitted from the branch, whose list then ends with an aborted connection. The last common batch is fetched from the surviving branch. Each raises an alarm. [Damage to the log tree](damaged-log-tree-blocks-recovery.md) remains open.
- **Cost:** A rebuild where, outside a recovery, a repair suffices. The transactions of an omitted batch are listable only on other nodes.
- **Test:** `TestDamagedNodesRecoverFromAFork` in `test/tamper`, `TestRollbackOfDamagedVersionsReportsCorruption` in `internal/party/statesync`, and `TestRecoveryKeepsTheIntactBatchesOfADamagedBranch` and `TestRecoveryRepairsTheLastCommonBatch` in `internal/network/integrity`.
