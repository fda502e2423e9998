# A second file without a key could not be imported into a database with a dot in its name

- **Status:** fixed
- **Severity:** false refusal
- **Found by:** an independent model-run check of the importer's fixes.
- **Symptom:** The import failed with error 1146 and wrote nothing.
- **Cause:** The importer joined the names for `LEDGER_CHANGES` without backquotes.
- **Fix:** It calls `FormatQualifiedName`.
- **Cost:** None.
- **Test:** `TestImportIntoADatabaseWithADot` in `internal/tool/importer/definition_test.go`. The original reproduction passes.
