# Three valid uses of CHECK give error 1235

- **Status:** open
- **Severity:** other promise
- **Found by:** an independent model-run test of the fixes to expressions (report checksql/04). No release has the bug.
- **Symptom:** Refused are `amount < 1e12` on DECIMAL(19,4), a change from TIMESTAMP to DATETIME of a column that a CHECK compares with a literal, and a TIMESTAMP bound of `'9999-12-31 23:59:59'` west of UTC. Seen once: a TIMESTAMP column in parentheses.
- **Cause:** `addFloatInput` allows 15 digits at the column's scale. `recompileChecks` keeps the literal's `+00:00`. The bound leaves the range of dates in UTC. `isTimestampColumn` does not unwrap parentheses.
- **Fix:** Not attempted, for lack of time. Next: remove the offset when the column's type changes, and clamp the bound. Until then, write the number without an exponent, drop and add the CHECK around the change, and declare the bound in UTC.
- **Cost:** Earlier dumps with such a CHECK need editing.
- **Test:** `TestValidChecksAreAccepted` in `internal/sql/check_definition_test.go` is an expected failure.
