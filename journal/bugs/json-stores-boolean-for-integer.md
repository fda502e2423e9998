# `IF(c, TRUE, FALSE)` was stored in JSON as a boolean

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of frameworks.
- **Symptom:** The member was `true` where MySQL stores 1, so a comparison with 1 failed.
- **Cause:** The mark for truth values passed through conditional expressions, unions, subqueries, derived tables and window functions.
- **Fix:** Only a literal or a predicate itself has the mark.
- **Cost:** `(SELECT TRUE)` without FROM gives 1, and `true` in MySQL.
- **Test:** `TestExpressionsReturnMySQLValues` in `internal/sql/scalar/scalar_test.go`. `TestScripts/literals`, which runs
  `internal/sql/testdata/literals.txt`. The original reproduction passes.
