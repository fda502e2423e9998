# A string in a subquery without a table matched a neighboring `BIGINT`

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the SQL fixes.
- **Symptom:** `id = (SELECT '9007199254740993')` also matched 9007199254740992. Release f416a5f has this too.
- **Cause:** Only a row-independent string compares exactly with a number, and no subquery was row-independent.
- **Fix:** The binder replaces a subquery that only selects a row-independent string by that string, as MySQL does.
- **Cost:** None. `IN (SELECT '...')` [still compares doubles](rare-forms-differ-from-mysql.md).
- **Test:** `internal/sql/testdata/subquery_without_table.txt`.
