# `ADD COLUMN` changed the rows of an existing view

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of SQL results.
- **Symptom:** The new column captured an outer reference in a subquery, joined a `NATURAL JOIN`, or made a name ambiguous.
- **Cause:** A view's column names were resolved at each use.
- **Fix:** `CREATE VIEW` stores each column with its table, natural joins and `USING` as `ON`, and aliases in `GROUP BY` as positions. A table whose alias is not unique gets a new one. A view of an earlier release sees only the column names that its tables had at its ledger position. They come from the versions of the system table of tables, which are never pruned. `SHOW CREATE VIEW` prints the resolved names, and qualifies an alias that an added column would hide with `<select list>`. Inlining the aliased expression was rejected, because an aggregate changes its meaning inside a subquery.
- **Cost:** Qualified names count toward the 128 KiB of a view. In a view of the second release, `*` no longer includes later columns. MySQL refuses a printed view with `<select list>`. Printing binds the view, and prints the stored names if that fails, as it does without `SELECT` on its tables.
- **Test:** `TestAddedColumnsDoNotChangeAView` and `TestViewOfAnEarlierReleaseSeesTheColumnNamesOfItsCreation` in `internal/sql/view_definition_test.go`.
