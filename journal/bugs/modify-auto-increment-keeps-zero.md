# MODIFY ... AUTO_INCREMENT keeps an ID of 0

- **Status:** open
- **Severity:** other promise
- **Found by:** an independent model-run test of SQL results.
- **Symptom:** A row with the ID 0 keeps it, as it does in MySQL under `NO_AUTO_VALUE_ON_ZERO`. Without that mode, MySQL gives the row a generated ID.
  No value is lost or changed.
- **Cause:** The attribute changes only the schema, and a job in replay cannot generate IDs.
- **Fix:** Not attempted. The next thing to try is a refusal at the origin after it has read such a row. Update the row's ID before the change.
- **Cost:** None known.
- **Test:** `TestAddingAutoIncrementReplacesAZeroID` in `internal/sql/auto_increment_conversion_test.go`, which is expected to fail.
