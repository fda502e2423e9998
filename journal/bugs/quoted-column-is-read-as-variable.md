# A column whose name starts with @ was read as a variable

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of connectors.
- **Symptom:** Queries and dumps had NULL for the column, and a DELETE with IS NULL removed every row.
- **Cause:** The syntax tree does not record quotes.
- **Fix:** The parser marks the references that were quoted, also in the column list of LOAD DATA.
- **Cost:** Such a statement is parsed twice.
- **Test:** `TestScripts/identifiers`, which runs `internal/sql/testdata/identifiers.txt`. `TestLoadDataDistinguishesAQuotedColumnFromAVariable` in
  `internal/sql/load_data_test.go`. The original reproduction passes.
