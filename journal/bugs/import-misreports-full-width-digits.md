# The importer's error for full-width digits named the wrong cause

- **Status:** fixed
- **Severity:** other promise
- **Found by:** a model-run test with 165 variants of three sample files.
- **Symptom:** It refused `１２４１．５０` with "a cell must have no unit, currency sign or other text". Nothing was imported.
- **Cause:** The parsers of numbers and dates treat every non-ASCII digit as text.
- **Fix:** For a numeric or temporal column, the error names those digits and their replacement. The accepted values are unchanged.
- **Cost:** None.
- **Test:** `TestErrorNamesNonASCIIDigits` in `internal/tool/importer/format_test.go`.
