# Listing columns ran the code of another party's view

- **Status:** fixed
- **Severity:** security
- **Found by:** an independent model-run test of guards and stress.
- **Symptom:** A query of `information_schema.columns` released the session's named locks and slept.
- **Cause:** Binding evaluates `AS OF`, and the listing binds every view.
- **Fix:** Views [cannot call such functions](view-publishes-readers-statement.md). The expressions that binding evaluates may have only short types, which bounds their CPU time. An invalid view gives a warning instead of columns.
- **Cost:** `AS OF` in a view cannot use JSON or text of over 1,024 characters. Many large views still slow the listing; that was not measured.
- **Test:** `TestListingColumnsRunsNoCodeOfAView` in `internal/sql/view_access_test.go`. The original reproduction passes.
