# A DECIMAL parameter with an exponent became a DOUBLE

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of SQL results.
- **Symptom:** Subtracting the parameter `0E-8` changed the last digits of an amount.
- **Cause:** Parameters were parsed as literals, where an exponent selects DOUBLE.
- **Fix:** A DECIMAL parameter is always exact.
- **Cost:** None known.
- **Test:** `TestDecimalParameterWithAnExponentStaysExact` in `internal/sql/scalar/parameter_test.go`. The original reproduction passes.
