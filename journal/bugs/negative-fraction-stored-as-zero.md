# YEAR and BIT columns stored -0.2 as 0

- **Status:** fixed
- **Severity:** other promise
- **Found by:** a model-run comparison with MySQL 8.4.
- **Symptom:** MySQL refuses the value and the default. UNSIGNED columns already agreed with it.
- **Cause:** The range was checked after rounding.
- **Fix:** An assignment checks the sign first, and `CAST` to YEAR rounds first. As in MySQL, a YEAR column drops the fraction of a DOUBLE.
- **Cost:** None known.
- **Test:** `TestNegativeFractionIsOutOfRangeWithoutASign` and `TestYearRoundsAFractionAsInMySQL` in `internal/sql/expression_test.go`.
