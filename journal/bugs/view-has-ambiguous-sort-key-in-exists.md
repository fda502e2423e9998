# A shared join column was ambiguous in the `ORDER BY` of a view's `EXISTS`

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the fixes to views.
- **Symptom:** A view with `EXISTS (SELECT * FROM b JOIN c USING (id) ORDER BY id)` returned error 1052, also with `NATURAL JOIN`. No release has this bug.
- **Cause:** The view rewriter replaced `USING` with `ON` and kept the star, which then selected both `id` columns.
- **Fix:** The star is expanded if the subquery has `ORDER BY`.
- **Cost:** Such a view depends on every column of that star.
- **Test:** `TestAddedColumnsDoNotChangeAView` in `internal/sql/view_definition_test.go` has both forms. The original reproduction was not rerun.
