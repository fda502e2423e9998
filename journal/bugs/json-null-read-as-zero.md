# CASE compared a JSON value as JSON, so SQLAlchemy read null as 0

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of frameworks.
- **Symptom:** `CASE JSON_EXTRACT(...) WHEN 'null'` matched the JSON string instead of the JSON null. FIELD took any two words for equal.
- **Cause:** CASE used the rule of `=`. In CASE, BETWEEN and FIELD, MySQL compares a JSON value as a number or as its text.
- **Fix:** The three follow that rule.
- **Cost:** None known.
- **Test:** `TestExpressionsReturnMySQLValues` in `internal/sql/scalar/scalar_test.go`. The original reproduction passes.
