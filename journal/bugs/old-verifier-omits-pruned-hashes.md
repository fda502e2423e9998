# During an upgrade, `LEDGER_OUTCOME` of a pruned hash was `not_committed`

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of upgrades.
- **Symptom:** An upgraded, pruned replica node whose verifier still ran f416a5f gave that final answer for another party's committed transaction.
- **Cause:** That verifier indexes only its own party's hashes, and its empty reply counted as complete.
- **Fix:** The request names its scope, which an earlier release refuses. The lookup then gives error 1290.
- **Cost:** Until a party's verifier is upgraded, its upgraded and pruned replica nodes settle only hashes in the heights that they hold.
- **Test:** `TestPrunedCandidatesComeOnlyFromAnIndexOfAllParties` in `internal/storage/hashindex/indexer_test.go`.
