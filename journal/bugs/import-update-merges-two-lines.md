# An update by unique key kept the old primary key

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of connectors.
- **Symptom:** Two lines ended in one row.
- **Cause:** The primary key was never assigned.
- **Fix:** It is assigned if another key can match. Unique keys with columns outside the file are not checked for duplicates.
- **Cost:** Rows without a primary key must come last, and all keys are held in memory.
- **Test:** `TestUpdateStoresEveryLine` in `internal/tool/importer/importer_test.go`. The original reproduction passes.
