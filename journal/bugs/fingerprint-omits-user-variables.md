# A write with another variable value was acknowledged as a repetition

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of the fixes to transactions.
- **Symptom:** Under a committed key, the second write succeeded and stored nothing.
- **Cause:** The fingerprint skipped dotted names, the variables of `LOAD DATA`, system variables, `LAST_INSERT_ID()`, `time_zone` and `sql_mode`.
- **Fix:** It covers those, and takes the variables from the syntax tree.
- **Cost:** A retry needs the same settings.
- **Test:** `TestSessionValuesArePartOfTheRequest` in `internal/sql/engine/repetition_test.go`. The original reproduction passes.
