# `ADD COLUMN` changed the rows of an existing view

- **Status:** partly fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of SQL results (report sql/10).
- **Symptom:** The new column captured an outer reference in a subquery, joined a `NATURAL JOIN`, or made a name ambiguous.
- **Cause:** A view's column names were resolved at each use.
- **Fix:** `CREATE VIEW` stores each column with its table, natural joins and `USING` as `ON`, and aliases in `GROUP BY` as positions. Two forms remain. Views of earlier releases still resolve late until they are recreated. Binding them to the catalog of their creation was considered and not built: exports lack that history, and pruned nodes may need their verifier for it. And an alias inside an expression, as in `ORDER BY -size`, is captured by an added column `size` once the view is reloaded from a dump. The next thing to try is to inline the aliased expression.
- **Cost:** A new view is refused if an inner table has the alias of the outer table whose column it uses. Qualified names count toward the 128 KiB of a view.
- **Test:** `TestAddedColumnsDoNotChangeAView` in `internal/sql/view_definition_test.go`. The original reproduction passes. `TestAddedColumnDoesNotChangeAViewOfAnEarlierRelease` and the end of `TestAddedColumnDoesNotHideAnAliasOfAView` in the same file are expected to fail.
