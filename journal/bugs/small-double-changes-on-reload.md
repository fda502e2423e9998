# A DOUBLE near 1e-15 changed in a dump and reload

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of clients.
- **Symptom:** 1.2345678901234568e-15 came back with another last digit.
- **Cause:** It prints with 31 fraction digits, and a literal was rounded to the 30 of a DECIMAL.
- **Fix:** A longer literal that is exactly the text of a DOUBLE keeps that value in assignments and comparisons. It remains a DECIMAL in arithmetic.
- **Cost:** None known.
- **Test:** `TestScripts/literals`, which runs `internal/sql/testdata/literals.txt`. The original reproduction passes.
