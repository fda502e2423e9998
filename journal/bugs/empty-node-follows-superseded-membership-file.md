# An empty node can serve the superseded branch of its membership file

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After a disk replacement, a replica node whose membership file holds a superseded recovery copies that log if it still runs and the node gets no join point. It serves abandoned rows without the stale label until it receives the superseding recovery.
- **Cause:** The file selects the log before the node has received any notice. [An undone fix](empty-replica-joins-competing-branch.md) had extended that to join points.
- **Fix:** At first none. An attempt asked all party nodes for their recoveries first, and was undone: the empty node then always took a withdrawn recovery that one misled verifier offered. A next attempt should accept only a recovery that supersedes the file's. Stop a superseded log, and give the node a current membership file.
- **Cost:** None.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism: the anchor outranks the membership file.
- **Test:** `TestEmptyNodeDoesNotCopyTheSupersededBranchOfItsMembershipFile` in `test/membership/competing_branches_test.go`.
