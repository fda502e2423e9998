# `SET_VAR` hints and short numbers in executable comments were ignored

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** a model-run comparison with MySQL 8.4.
- **Symptom:** `/*+ SET_VAR(time_zone = '+05:00') */` succeeded without an effect, and `1 + /*!2*/ - 3` gave -2.
- **Cause:** The lexer skipped every hint, and took any number after `/*!` for a version.
- **Fix:** Error 1235 refuses `SET_VAR` for the variables that affect results, where MySQL reads a hint. A version has at least five digits.
- **Cost:** A program with such a hint must use `SET`.
- **Test:** `TestCommentsKeepTheMeaningOfAStatement` in `internal/sql/expression_test.go`.
