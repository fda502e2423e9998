# IGNORE 1 LINES skipped data

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of connectors (report without a script).
- **Symptom:** A quote in the header hid the following lines.
- **Cause:** Records were counted.
- **Fix:** Lines are counted, and an end inside quotes is refused.
- **Cost:** A header of several lines needs their count.
- **Test:** `TestLoadData` in `internal/sql/load_data_test.go`.
