# MODIFY ... AUTO_INCREMENT kept an ID of 0

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of SQL results.
- **Symptom:** The row kept the ID, where MySQL generates one.
- **Cause:** A job in replay cannot generate IDs.
- **Fix:** The origin refuses the statement with error 1235, except under `NO_AUTO_VALUE_ON_ZERO`.
- **Cost:** One scan of the table. A 0 that is inserted concurrently stays.
- **Test:** `TestAddingAutoIncrementRefusesAZeroID` in `internal/sql/auto_increment_conversion_test.go`.
