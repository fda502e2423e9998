# A view that was loaded into another database read the dumped one

- **Status:** partly fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of connectors.
- **Symptom:** A copy of a view on `trade.prices` showed the live rows of `trade`.
- **Cause:** The printed view named its own database. The table name of `LEDGER_HISTORY` had the opposite fault: it was not tied to the creator's database.
- **Fix:** Printing removes the view's database from tables, columns and table functions, and creation qualifies table functions. One form remains: if a visible common table expression has the table's name, the qualifier must stay, and the copy reads the source. Renaming that common table when printing is the next thing to try; there was no time for it.
- **Cost:** A view that joins equally named tables of its own and another database loads only into a database of its original name.
- **Test:** `TestPrintedViewKeepsItsMeaningInAnotherDatabase` in `internal/sql/view_definition_test.go`. The original reproduction passes. `TestCopiedViewReadsATableWithTheNameOfItsCommonTable` in the same file is expected to fail.
