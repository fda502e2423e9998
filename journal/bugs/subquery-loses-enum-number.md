# `(SELECT enum_column) + 0` converted the name of the member

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** a model-run comparison with MySQL 8.4.
- **Symptom:** It gave 10 for the second member, `'10'`, where MySQL gives 2. So did a SET.
- **Cause:** Every scalar subquery returned text. MySQL replaces one without tables and conditions by its expression.
- **Fix:** Such a subquery keeps the type. `IF(c, enum_column, NULL)` stays text, as documented: MySQL uses its number in a sum and its text in a `CAST`.
- **Cost:** None known.
- **Test:** `TestSubqueryWithoutTablesKeepsMemberNumbers` in `internal/sql/expression_test.go`.
