# HAVING omitted subtotals of a ROLLUP key with a literal

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of SQL results.
- **Symptom:** `HAVING quantity DIV 20 IS NULL` matched no subtotal in a text statement.
- **Cause:** The template replaced the literal in HAVING but not in GROUP BY, so the expressions differed.
- **Fix:** The literals of HAVING stay in the template after WITH ROLLUP.
- **Cost:** Such queries share no plan across those literals; not measured.
- **Test:** `TestScripts/literals`, which runs `internal/sql/testdata/literals.txt`. The original reproduction passes.
