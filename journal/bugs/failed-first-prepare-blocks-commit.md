# With autocommit off, a transaction that began with a failed prepare could not commit its key

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run check of the transaction fixes.
- **Symptom:** `COMMIT` got error 1568 on every attempt. No release had this bug.
- **Cause:** The fix for [failed prepares](failed-prepare-clears-key.md) gave the key only to a transaction that was already open.
- **Fix:** With `autocommit = 0`, a failure that suspends the key starts the transaction, as a failed write does.
- **Cost:** A pool that hands over such a connection without ending the transaction passes on its key, as it would its uncommitted writes.
- **Test:** `TestTransactionWithoutAutocommitOwnsTheKeyOfItsFailedFirstText` in `internal/sql/engine/refusal_test.go`.
