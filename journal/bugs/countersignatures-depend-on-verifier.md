# `ledger.countersignatures` omitted rows when an added verifier answered

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** With the party's first verifier stopped, the intervals before the second one's admission disappeared without an error.
- **Cause:** The node returned the log of any verifier of its party, and each stores only its own signatures.
- **Fix:** A verifier is not asked for heights that only its predecessors could sign. If no other answers, the query fails and names the first height from which it can succeed.
- **Cost:** Once the first verifier is revoked, queries that reach its heights fail permanently.
- **Test:** `TestAddedVerifierDoesNotAnswerForEarlierHeights` in `internal/role/verifier/verifier_test.go`. The original reproduction passes.
