# Dump and reload changed a view that was created under `sql_mode=ANSI`

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of clients.
- **Symptom:** After the load, `||` meant OR and a quoted column was a string.
- **Cause:** The view's text was printed without the mode that it needs.
- **Fix:** Printing uses backquotes, single quotes, `OR` and `CONCAT`, and checks that the result parses to a tree of the same shape.
- **Cost:** A use of `||` that fails this check is refused with error 1235, at creation and when printing.
- **Test:** `TestPrintedViewKeepsItsMeaningInAnotherDatabase` in `internal/sql/view_definition_test.go`. The original reproduction passes.
