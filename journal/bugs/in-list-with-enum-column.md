# Two different strings were equal in an IN list with an ENUM column

- **Status:** fixed
- **Severity:** lost data
- **Found by:** independent model-run tests of SQL results and transactions.
- **Symptom:** `'expired' IN ('all', status)` was true for every row, so a DELETE emptied the table.
- **Cause:** Every constant was converted to a member number, which is 0 for all non-members. Constants next to a YEAR column were likewise all
  expanded to years.
- **Fix:** Member numbers apply only if the column is the left side of IN. A two-digit year is expanded only where MySQL does it: in a binary
  comparison, and in BETWEEN on the column.
- **Cost:** `year_column IN (24, 25)` does not match 2024.
- **Test:** `TestScripts/comparisons`, which runs `internal/sql/testdata/comparisons.txt`. Both original reproductions pass.
