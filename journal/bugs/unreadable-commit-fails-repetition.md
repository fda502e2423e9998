# A repetition got the final error 1105 if its node could not read the first commit

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the core under faults.
- **Symptom:** With one damaged byte in the first attempt's batch, a retry of a committed payment failed with an error that means "not committed". Only unreleased code had this.
- **Cause:** The comparison with the first request reads its batch, and passed read errors on.
- **Fix:** An internal error of that lookup becomes 1180.
- **Cost:** None.
- **Test:** `TestRepetitionThatCannotReadTheFirstCommitHasAnUnknownOutcome` in `internal/sql/engine/repetition_test.go`.
