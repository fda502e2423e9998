# An ODBC escape sequence did not group its content

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the reporting tools.
- **Symptom:** `{fn 1 + 2} * 3` gave 7, and `c CROSS JOIN {oj a RIGHT JOIN b ON ...}` lost rows. No release has it.
- **Cause:** The braces of `{fn}` and `{oj}` were replaced by spaces.
- **Fix:** They become parentheses.
- **Test:** `internal/sql/testdata/odbc_syntax.txt`.
