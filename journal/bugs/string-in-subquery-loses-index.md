# `'5' IN (SELECT bigint_column ...)` did not use a non-unique index

- **Status:** fixed
- **Severity:** slow query, in unreleased code only
- **Found by:** an independent model-run check of the SQL fixes.
- **Symptom:** The query scanned all 200,000 rows, in 173 ms instead of about 1 ms.
- **Cause:** The exact comparison put the constant into the subquery's test. The optimizer still planned for repeated runs, stored the matches, and then rejected that plan for its setup cost.
- **Fix:** An invariant subquery whose test reads no operand slot is planned for one run.
- **Cost:** None.
- **Test:** `TestStringConstantInSubqueryUsesAnIndex` in `internal/sql/mysql_differences_test.go`.
