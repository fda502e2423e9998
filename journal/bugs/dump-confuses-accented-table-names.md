# `information_schema` confused names that differ in an accent

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of connectors.
- **Symptom:** A dump of `lån` contained the table `län`, and its load emptied that table.
- **Cause:** The columns have `utf8mb3_general_ci`, which ignores accents. The catalog ignores only case, and no supported collation does that.
- **Fix:** Comparisons, LIKE, joins and grouping of these columns also compare the names as the catalog folds them.
- **Cost:** A comparison with a user's column, with COLLATE, or on a function of the column uses the collation alone.
- **Test:** `TestScripts/identifiers`, which runs `internal/sql/testdata/identifiers.txt`. The original reproduction passes.
