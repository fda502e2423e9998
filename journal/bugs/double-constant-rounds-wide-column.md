# `WHERE amount < 1e18` omitted 10^18 - 1

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** a model-run comparison with MySQL 8.4.
- **Symptom:** A BIGINT or DECIMAL column was rounded to a DOUBLE for a comparison with a DOUBLE literal or parameter, so `= 1e18` also matched its neighbors. MySQL compares exactly in `WHERE`, with and without an index.
- **Cause:** Every comparison with a DOUBLE had that domain.
- **Fix:** `convertComparedDoubles` makes the constant exact if the column has over 15 digits. A `CHECK` follows the same rule, so it agrees with queries and admits the rows that earlier releases admitted.
- **Cost:** MySQL does round a DECIMAL column in a select list or a `CHECK`, and any column in some uses of `IN` and `BETWEEN` without an index. The compatibility page lists this.
- **Test:** `TestWideColumnComparesExactlyWithADouble` in `internal/sql/expression_test.go`.
