# The identical retry of a committed transaction at the size limit got error 1440

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of transactions.
- **Symptom:** A transaction with an idempotency key continued after about 130 errors 1197 and committed. Its identical retry was reported as another request. No release has the bug.
- **Cause:** Statements for which the request record had no room were refused without a trace, so the repetition found no match for them.
- **Fix:** Each recorded statement counts the refusals that directly follow it, and a repetition returns error 1197 for as many statements. A flag for the whole record would not do, because `ROLLBACK TO SAVEPOINT` makes room again.
- **Cost:** One byte per recorded statement. The texts of the refused statements are not compared.
- **Test:** `TestRepetitionHasTheRefusalsOfAFullRecord` in `internal/sql/engine/request_test.go`.
