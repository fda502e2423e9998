# IN did not convert two-digit strings to years

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of the fixes to expressions. No release has the bug.
- **Symptom:** `DELETE ... WHERE built NOT IN ('24', '25')` deleted the years 2024 and 2025.
- **Cause:** Every IN omitted the conversion, which MySQL omits only for a list with an integer.
- **Fix:** A list without an integer is converted.
- **Cost:** none known
- **Test:** The cases for `models` in `internal/sql/testdata/comparisons.txt`. The original reproduction passes.
