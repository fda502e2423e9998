# `IS_READABLE` was 1 for a column computed from an unreadable value

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of confidential columns.
- **Symptom:** `WHERE IS_READABLE(price)` over a `UNION` selected every row, if the query did not use `price` otherwise.
- **Cause:** The test of a column that is not sealed was a constant, so the optimizer removed the decryption.
- **Fix:** It evaluates the column, which gives error 1143.
- **Test:** `TestScripts/confidential_queries` in `internal/sql/script_test.go`.
