# An empty replica node can join the branch of a competing recovery

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run code review.
- **Symptom:** While two recoveries of one epoch compete, an empty replica node with a current membership file joins the other side's longer ledger. It stays stale and refuses its own party's recovery.
- **Cause:** `FetchJoinPoint` takes the highest join point and compares only epoch numbers, which competing recoveries share.
- **Fix:** At first none. An attempt required the join point to agree with the membership file, and was undone. In two independent model-run checks, [an outdated file](empty-node-follows-superseded-membership-file.md) then led a node onto a superseded branch, where it acknowledged writes. Start the node with an empty `data_dir` once no verifier serves the other branch.
- **Cost:** None.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism: a join point must have the node's branch ID.
- **Test:** `TestEmptyReplicaDoesNotJoinTheLongerBranchOfACompetingRecovery` in `test/membership/competing_branches_test.go`.
