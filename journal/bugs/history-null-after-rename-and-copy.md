# History showed NULL for a renamed column after a rewrite

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of SQL results.
- **Symptom:** All earlier values of the column were missing, without a warning.
- **Cause:** Columns were matched only within one table ID.
- **Fix:** They are followed across rewrites.
- **Cost:** None known.
- **Test:** The cases in `internal/sql/testdata/history.txt`. The original reproduction passes.
