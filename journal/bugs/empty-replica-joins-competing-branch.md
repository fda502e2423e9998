# An empty replica node joined the branch of a competing recovery

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run code review.
- **Symptom:** While two recoveries of one epoch competed, an empty replica node with a current membership file joined the other side's longer ledger. It stayed stale and refused its own party's recovery.
- **Cause:** `FetchJoinPoint` took the highest join point and compared only epoch numbers, which competing recoveries share.
- **Fix:** A join point's quorum changes must agree with those of the node's stored recovery or membership file. The stored recovery comes first, because the file can be from the branch that it superseded. A node with neither [asks its party](empty-node-contradicts-its-party.md).
- **Cost:** A node whose membership file holds a proposal that was never recorded copies the ledger instead of joining.
- **Test:** `TestEmptyReplicaDoesNotJoinTheLongerBranchOfACompetingRecovery` in `test/membership/join_test.go`.
