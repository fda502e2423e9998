# `STRCMP`, `FIND_IN_SET` and `REGEXP` compared the bytes of two collations

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the SQL fixes.
- **Symptom:** With two case-insensitive collations, `'a'` differed from `'A'`. MySQL 8.4 gives error 1267.
- **Cause:** The functions derived their collation as a concatenation does, which falls back to a binary one.
- **Fix:** They choose it as a comparison does.
- **Cost:** Such a query needs `COLLATE`.
- **Test:** `TestComparingFunctionsAndUsingRefuseTwoCollations` in `internal/sql/view_definition_test.go`.
