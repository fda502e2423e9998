# Loading a dump ran statements from another party's view

- **Status:** fixed
- **Severity:** security
- **Found by:** an independent model-run test of connectors.
- **Symptom:** A comment and a string with a line break made the `mariadb` client end the view's statement early, and run the rest with the loader's authority.
- **Cause:** `SHOW CREATE VIEW` printed stored text unchanged. Restoring frame offsets also took text out of a string, and the library's formatter does not escape a `SEPARATOR` in a stored default.
- **Fix:** Printing builds the header itself and emits the query's tokens on one line, without comments and with escaped strings. That covers views of earlier releases. A frame offset must be a number, and a formatted default must parse as one expression.
- **Cost:** Printing parses a view several times; not measured. Dumps that were already written remain unsafe.
- **Test:** `TestPrintedViewKeepsItsMeaningInAnotherDatabase` and `TestPrintedDefinitionsKeepLiteralsInQuotes` in `internal/sql/view_definition_test.go`. The original reproduction passes.
