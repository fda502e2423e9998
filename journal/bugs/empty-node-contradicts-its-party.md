# During a split, a node with a replaced disk contradicted its own party

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** While two recoveries competed, an empty replica node without a membership file joined the other parties' branch. It missed its sibling's commits without the stale label, and committed their idempotency keys again.
- **Cause:** It took the highest join point before it had received its party's recovery.
- **Fix:** A node with an empty ledger first stores the recovery of its own party's nodes. [One case remains](lone-empty-node-follows-competing-branch.md).
- **Cost:** A start with an empty ledger waits up to 2 s for nodes of the party that do not answer.
- **Test:** `TestEmptyReplicaDoesNotJoinTheLongerBranchOfACompetingRecovery` in `test/membership/join_test.go`.
