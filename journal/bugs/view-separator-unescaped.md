# A view with `*` changed the `SEPARATOR` of `GROUP_CONCAT`

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of SQL results.
- **Symptom:** A backslash in the separator was lost, and a quote gave a syntax error.
- **Cause:** Expanding `*` printed the whole query with the library's formatter, which does not escape the separator.
- **Fix:** Only the tokens of changed names are replaced, so the formatter is not used. The tree has no positions; they are found by parsing a copy in which each candidate token has a numbered label.
- **Cost:** `CREATE VIEW` parses its query several times; not measured. Views that were stored wrongly must be recreated.
- **Test:** `TestPrintedViewKeepsItsMeaningInAnotherDatabase` in `internal/sql/view_definition_test.go`. The original reproduction passes.
