# BETWEEN on a JSON member matched no row for Django's bounds

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of frameworks.
- **Symptom:** A `range` lookup was empty, and a DELETE outside the range removed the rows inside it.
- **Cause:** The same as [in CASE](json-null-read-as-zero.md).
- **Fix:** BETWEEN compares the JSON value as a number or as its text.
- **Cost:** None known.
- **Test:** `TestExpressionsReturnMySQLValues` in `internal/sql/scalar/scalar_test.go`. The original reproduction passes.
