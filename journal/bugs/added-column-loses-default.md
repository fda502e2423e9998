# CONVERT TO cleared the default of a column that the same statement added

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of frameworks.
- **Symptom:** Existing rows got NULL in the column.
- **Cause:** A change of type cleared the value for rows that lack the column, expecting the copy to supply it. An added column has nothing to copy.
- **Fix:** That value is computed again for the new type.
- **Cost:** None known.
- **Test:** `TestScripts/column_definitions`, which runs `internal/sql/testdata/column_definitions.txt`. The original reproduction passes.
