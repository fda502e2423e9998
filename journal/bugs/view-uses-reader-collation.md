# A view's literals had the collation of its reader

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of SQL results.
- **Symptom:** Two connections got different rows from one view.
- **Cause:** The creator's collation was not stored.
- **Fix:** It is appended to the stored `sql_mode`, where earlier releases ignore it, and dumps restore it. A literal that a view returns takes precedence over the reader's literals, because parties use different drivers and would otherwise get error 1267.
- **Cost:** Views of earlier releases use the default collation, which `SHOW CREATE VIEW` always reported for them.
- **Test:** `TestViewKeepsTheCollationOfItsCreator` in `internal/sql/view_definition_test.go`. The original reproduction passes.
