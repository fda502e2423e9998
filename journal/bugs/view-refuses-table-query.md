# `CREATE VIEW` refused a `TABLE` query

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the fixes to views.
- **Symptom:** `CREATE VIEW v AS TABLE a` returned error 1235, as did `TABLE` in a view's union, derived table or `IN`. No release has this bug.
- **Cause:** The parser generates a star for `TABLE`, and the view rewriter found no token to replace with its columns.
- **Fix:** The rewriter replaces the keyword with `SELECT`, the columns and `FROM`.
- **Cost:** `SHOW CREATE VIEW` prints the expanded query.
- **Test:** `TestAddedColumnsDoNotChangeAView` in `internal/sql/view_definition_test.go` has each reported form. The original reproduction was not rerun.
