# A node whose log tree is damaged at the fork does not complete the recovery

- **Status:** fixed
- **Severity:** hang
- **Found by:** a review of the [fix for damaged nodes in a recovery](damaged-node-exits-in-recovery.md).
- **Symptom:** The node keeps logging "waiting for a node that has the surviving branch". It needs undetected damage to a tree node, or a fork older than the retention and a lost object within 16 batches of it.
- **Cause:** The node needs its own root at the fork. That of a sealed height is computed from 16 headers, and peers no longer serve the abandoned ones among them.
- **Fix:** At first none. The repair of the last common batch does not apply, because it takes its hashes from the damaged tree. Replacing the ledger would work, but without the common height the node cannot list its abandoned transactions. Restore the object, or move `data_dir` aside and start with an empty one.
- **Cost:** None.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism: a node that cannot read its own root saves the batches above the highest height known to be common, and starts with an empty ledger.
- **Test:** `TestRecoveryWithALostSealedSegmentAtTheFork` in `internal/network/integrity/branch_test.go`.
