# `(SELECT flag)` lost the type of a boolean

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the SQL fixes.
- **Symptom:** It was `TINYINT`, where MySQL has `TINYINT(1)`, a regression of [an earlier fix](coalesced-boolean-keeps-its-width.md). `JSON_ARRAY((SELECT TRUE))` was `[1]` instead of `[true]`.
- **Cause:** MySQL replaces a subquery that has only a select list by its expression. The binder followed that only for ENUM and SET.
- **Fix:** Such a subquery has the type of its expression. A first version wrongly included aggregates and windows, and missed `DISTINCT` and `ORDER BY`, as a second check showed.
- **Cost:** None. MySQL also keeps the type under `WHERE 1`, which the binder does not.
- **Test:** `internal/sql/testdata/boolean_width.txt` and `internal/sql/testdata/subquery_without_table.txt`.
