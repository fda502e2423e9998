# A view that was loaded into another database read the dumped one

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of connectors.
- **Symptom:** A copy of a view on `trade.prices` showed the live rows of `trade`.
- **Cause:** The printed view named its own database. The table name of `LEDGER_HISTORY` had the opposite fault: it was not tied to the creator's database.
- **Fix:** Printing removes the view's database from tables, columns and table functions, and renames each common table expression that would then hide a table. Creation qualifies table functions, and gives an alias to a table that only the view's database would distinguish from another.
- **Cost:** Printed views can have generated names such as `table_1`. If two tables of one name both have `AS OF` and no alias, a load into another database gives an error.
- **Test:** `TestPrintedViewKeepsItsMeaningInAnotherDatabase` and `TestCopiedViewDistinguishesTablesOfOneName` in `internal/sql/view_definition_test.go`.
