# MIN and MAX rounded a quotient that comparisons do not round

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of SQL results.
- **Symptom:** No row had `total / quantity` equal to the minimum of that expression.
- **Cause:** MIN, MAX and ANY_VALUE dropped the quotient's guard digits.
- **Fix:** They keep the digits, as SUM does. MySQL rounds them only in plans with a temporary table.
- **Cost:** None known.
- **Test:** `TestScripts/arithmetic`, which runs `internal/sql/testdata/arithmetic.txt`. The original reproduction passes.
