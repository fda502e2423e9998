# After the activation of version 3, the second release's checker rejected change lists of earlier heights

- **Status:** fixed
- **Severity:** other promise
- **Found by:** the project's own review. No release has this bug.
- **Symptom:** f416a5f's `verify` failed with `member "key_changes_of" is unknown` on a list of version 2 batches, although it accepted row proofs of those heights.
- **Cause:** The verifier chose the member by the ledger's newest format version.
- **Fix:** It uses the version of the list's last height.
- **Cost:** Lists that end before the activation keep one copy of the key changes per submission.
- **Test:** `TestListOfVersion2HeightsRepeatsKeyChangesAfterTheActivation` in `internal/audit/auditor/changes_test.go`. The original reproduction passes.
