# A failed load of a dump loses views, or leaves placeholders that return NULL

- **Status:** fixed
- **Severity:** lost definitions and wrong answers after a reported error
- **Found by:** an independent model-run check of the SQL fixes.
- **Symptom:** A loader without `SELECT` on a view's tables drops the view, and then gets 1142 or 1044. After any failure, the views that the dump has not yet restored return one row of NULL. Release f416a5f has both.
- **Cause:** `mariadb-dump` first replaces each view by `SELECT NULL AS column`, and restores the definitions at its end. Each statement commits separately. MySQL 8.4 and MariaDB 10.11 also return the row of NULL.
- **Fix:** The parser recognizes the text with which `mariadb-dump` and `mysqldump` create a placeholder, and adds a derived table named `<placeholder of a dump>` to its query. Reading such a view is error 1356, but other views can be defined on it and it can be dumped. A dump's `DROP VIEW` fails if the loader lacks `SELECT` on the view's tables. A first attempt had only that check, missed 1044, and was reverted because it left the earlier views returning NULL.
- **Cost:** A load is still not atomic: the views that it has replaced give 1356 until a load succeeds. The server does not know which views a dump contains, so a check of all views at the first drop would refuse valid partial dumps. Placeholders that an earlier release created are not recognized.
- **Test:** `TestPlaceholderViewOfADumpCannotBeRead` and `TestDumpKeepsAViewWhoseTablesItCannotSelect` in `internal/sql/reload_test.go`.
