# The upgrade from f674e1a made working views fail without an upgrade step

- **Status:** partly fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of operations (report operations/07).
- **Symptom:** Views failed with errors 1267, 1060 and 1406, which the changelog did not name.
- **Cause:** MySQL's rules on collations, duplicate names and recursive column lengths also apply to stored text.
- **Fix:** The changelog has the upgrade step, and `information_schema.columns` warns of each view that cannot be bound. The views still fail until their owners change them: accepting them would mean guessing a collation or a column.
- **Cost:** None known.
- **Test:** `TestListingColumnsRunsNoCodeOfAView` in `internal/sql/view_access_test.go`. It covers only the warning. The original reproduction still gets the three errors, and accepts them if the changelog names them.
