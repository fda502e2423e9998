# No replica node could join after the quorum had stalled for the retention

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of storage.
- **Symptom:** The sibling and the verifier both refused the join plan, and the node retried for as long as the quorum was absent.
- **Cause:** A plan starts at the conflict window of the last quorum statement. The verifier had sealed beyond that height and treated sealed as pruned.
- **Fix:** A verifier builds such a plan from its archive.
- **Cost:** Such a join reads the live versions from the archive.
- **Test:** `TestSealedStoreServesAJoinAtASealedHeight` in `internal/storage/state/seal_test.go`.
