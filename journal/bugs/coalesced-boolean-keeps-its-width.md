# JDBC read `COALESCE` of two BOOLEAN columns as a Boolean

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of clients and connectors.
- **Symptom:** `getObject` returned true for 7, where MySQL gives 7.
- **Cause:** The common type of two `TINYINT(1)` values kept the display width, in conditional expressions and in `UNION`.
- **Fix:** It has the default width, as in MySQL 8.4. So have ungrouped aggregates, window functions, scalar subqueries and `ANY_VALUE`.
- **Cost:** None. With `GROUP BY`, `MIN` and `MAX` keep the width, because MySQL's depends on its plan.
- **Test:** `TestUnifiedIntegerHasNoDisplayWidth` in `internal/sql/scalar/unify_test.go`, `test/clients/testdata/pymysql_client.py` and `internal/sql/testdata/boolean_width.txt`.
