# YEAR and BIT columns stored -0.2 as 0

- **Status:** fixed
- **Severity:** other promise
- **Found by:** a model-run comparison with MySQL 8.4.
- **Symptom:** MySQL refuses the value and the default. UNSIGNED columns already agreed with it.
- **Cause:** The range was checked after rounding.
- **Fix:** The sign is checked before it.
- **Cost:** None known.
- **Test:** `TestNegativeFractionIsOutOfRangeWithoutASign` in `internal/sql/expression_test.go`.
