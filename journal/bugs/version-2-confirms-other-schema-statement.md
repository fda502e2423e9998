# Another schema or account statement was acknowledged before format version 3

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the fixes to transactions.
- **Symptom:** Under a committed key, it succeeded without effect.
- **Cause:** Most commands, and all account changes, matched any statement.
- **Fix:** The statement is planned on the snapshot of the commit, and must give its commands or accounts.
- **Final fix:** The [trial runs were removed](../idempotency-without-trial-runs.md). Every write under such a key gets error 1180 with the position of the commit.
- **Cost:** A statement that an older release planned differently gets error 1440.
- **Test:** `TestCommittedKeyRefusesAnotherDefinitionOrFile` in `internal/sql/engine/repetition_test.go`. The original reproduction passes.
