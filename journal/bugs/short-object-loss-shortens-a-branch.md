# A short loss of an archive object removed transactions from an abandoned branch

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of the [fix for damaged nodes in a recovery](damaged-node-exits-in-recovery.md), which caused it.
- **Symptom:** After 5 s of `NoSuchKey` during a recovery, a verifier listed 120 of 121 abandoned transactions and raised `corrupt_ledger`.
- **Cause:** The node omitted a batch from the branch file after one failed read, and then rolled its ledger back.
- **Fix:** It repeats reads of missing or altered objects for a minute in total. An object that is absent for longer counts as lost, because an unbounded wait would stop the recovery.
- **Cost:** A lost object delays that node's recovery by a minute.
- **Test:** `TestRecoveryWaitsForAMissingObjectOfTheBranch` and `TestBranchOmitsAMissingObjectAfterTheLastRetry` in `internal/network/integrity/branch_test.go`.
