# A repetition gave another account the result of a statement that it may not run

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** a lead of an independent model-run test of transactions.
- **Symptom:** An account without privileges on the table repeated `UPDATE ... SET b = LAST_INSERT_ID(b + 1)` under a committed key, and got success and the value. No release has the request record.
- **Cause:** A repetition is answered from the record without planning, which is where privileges are checked.
- **Fix:** The record names its account, and another account's repetition is planned first. The first account still gets its answer after a `REVOKE`. Without a record, a missing privilege on the rows gives error 1180 instead of 1440.
- **Cost:** The account's name in each request record.
- **Test:** `TestRepetitionByAnotherAccountNeedsItsPrivileges` in `internal/sql/engine/request_test.go`.
