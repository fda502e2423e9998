# A transaction that ignored an error of `LOAD DATA` was retried until its timeout

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run check of the Go client's fixes.
- **Symptom:** `RunTransaction` called the function 49 times in 5 s and reported only "bad connection".
- **Cause:** go-sql-driver closes the connection after any failed upload, which the client took for a node failure.
- **Fix:** Any error of `LOAD DATA` ends the transaction with that error.
- **Cost:** None.
- **Test:** `TestFailedLoadDataEndsItsTransactionWithItsOwnError` in `client/commit_test.go`.
