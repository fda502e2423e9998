# Three valid uses of CHECK give error 1235

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the fixes to expressions. No release has the bug.
- **Symptom:** Refused are `amount < 1e12` on DECIMAL(19,4), a change from TIMESTAMP to DATETIME of a column that a CHECK compares with a literal, and a TIMESTAMP bound of `'9999-12-31 23:59:59'` west of UTC. Seen once: a TIMESTAMP column in parentheses.
- **Cause:** `addFloatInput` allows 15 digits at the column's scale. `recompileChecks` keeps the literal's `+00:00`. The bound leaves the range of dates in UTC. `isTimestampColumn` does not unwrap parentheses.
- **Fix:** A DOUBLE that is compared with a column [is exact](double-constant-rounds-wide-column.md). For any other exact operand, it becomes the least or greatest decimal of that scale that converts to it. A literal loses its offset when its column stops being a TIMESTAMP, a bound is clamped to the range of dates, and parentheses are unwrapped.
- **Cost:** `=`, `<>` and `IN` between a computed operand and a DOUBLE are refused if several values of the operand convert to that DOUBLE.
- **Test:** `TestValidChecksAreAccepted` and `TestCheckWithADoubleBoundAgreesWithAQuery` in `internal/sql/check_definition_test.go`.
