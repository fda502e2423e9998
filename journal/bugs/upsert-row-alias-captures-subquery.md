# An upsert's row alias captured the columns of a subquery

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of connectors.
- **Symptom:** A subquery on a table with the same alias read the proposed row.
- **Cause:** Every name with that qualifier was replaced before binding.
- **Fix:** The alias applies during binding, to names that no visible table defines.
- **Cost:** A row alias that equals the table's name fails with error 1066.
- **Test:** `TestScripts/writes`, which runs `internal/sql/testdata/writes.txt`. The original reproduction passes.
