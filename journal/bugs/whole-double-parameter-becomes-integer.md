# A DOUBLE parameter without a fraction computed as an integer

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of clients.
- **Symptom:** `10 / ?` with 300000.0 was 0.0000, and an unsigned 3 minus 5.0 overflowed.
- **Cause:** Such a parameter became an integer for the sake of JavaScript drivers, which send every number as a DOUBLE.
- **Fix:** It is a DOUBLE in expressions. It remains an integer where that gives the same result or an integer is required: in a comparison with
  integers, in LIMIT and in AS OF.
- **Cost:** As in MySQL, arithmetic with a DOUBLE parameter keeps about 15 digits. [mysql2 sends integers as such](mysql2-execute-rounds-bigint.md).
- **Test:** `TestDoubleParameterWithoutAFraction` in `internal/sql/binary_protocol_test.go`. The original reproduction passes.
