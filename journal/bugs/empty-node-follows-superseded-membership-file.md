# An empty node served the superseded branch of its membership file

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After a disk replacement, a replica node whose membership file held a superseded recovery served abandoned rows without the stale label, if the superseded log still ran.
- **Cause:** An attempt to fix [empty-replica-joins-competing-branch](empty-replica-joins-competing-branch.md) made the file select the branch before the node had received any notice.
- **Fix:** That attempt is undone. In addition, from format version 3, a node whose ledger is empty and whose membership holds a recovery compares with all party nodes first. If it accepts a recovery, it restarts before it copies or serves anything. A node that reaches no party node with the superseding recovery is still on one side of the split.
- **Cost:** Such a node restarts its role once, and each of the two starts waits up to 2 s for party nodes that do not answer.
- **Test:** `TestEmptyNodeDoesNotCopyTheSupersededBranchOfItsMembershipFile` in `test/membership/supersession_test.go`.
