# Enabling foreign key checks in a transaction left the keys unvalidated

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the fixes to transactions.
- **Symptom:** The statement only warned. No release has the bug.
- **Cause:** Nothing resumed the validation.
- **Fix:** It runs when the transaction has ended. A failure is a warning, because the transaction has committed.
- **Cost:** `COMMIT` waits for the jobs.
- **Test:** `TestForeignKeysAreValidatedAfterTheTransactionThatEnablesChecks` in `internal/sql/engine/repetition_test.go`.
