# JSON_SEARCH ignored letter case

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of frameworks.
- **Symptom:** JSON_REMOVE with the found path removed `AB12` instead of `ab12`.
- **Cause:** Only the pattern determined the collation.
- **Fix:** The document contributes `utf8mb4_bin`, over which only a column or a COLLATE clause takes precedence.
- **Cost:** None known.
- **Test:** `TestExpressionsReturnMySQLValues` in `internal/sql/scalar/scalar_test.go`. The original reproduction passes.
