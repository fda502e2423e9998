# JSON_TABLE gave NULL for a time that ends in Z

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of SQL results.
- **Symptom:** ISO 8601 times were NULL without a warning.
- **Cause:** The strict conversion of INSERT rejected the suffix, and NULL ON ERROR is the default.
- **Fix:** Temporal columns ignore the suffix, as in MySQL. Other trailing text remains an error.
- **Cost:** None known.
- **Test:** `TestScripts/literals`, which runs `internal/sql/testdata/literals.txt`. The original reproduction passes.
