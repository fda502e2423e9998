# A failed load of a dump loses views, or leaves placeholders that return NULL

- **Status:** open
- **Severity:** lost definitions and wrong answers after a reported error
- **Found by:** an independent model-run check of the SQL fixes.
- **Symptom:** A loader without `SELECT` on a view's tables drops the view, and then gets 1142 or 1044. After any failure, the views that the dump has not yet restored return one row of NULL. Release f416a5f has both.
- **Cause:** `mariadb-dump` first replaces each view by `SELECT NULL AS column`, and restores the definitions at its end. Each statement commits separately.
- **Fix:** An attempt refused a dump's `DROP VIEW` if the loader lacked `SELECT`. That stopped the load in its first pass and left all earlier views as placeholders, so it was reverted. The server does not know which views a dump contains, so a check of all views at the first drop would refuse valid partial dumps; it was not built. Loading the dump again with sufficient privileges restores the views.
- **Cost:** None.
- **Test:** `TestDumpKeepsAViewWhoseTablesItCannotSelect` in `internal/sql/reload_test.go` is expected to fail.
