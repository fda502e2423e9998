# LOAD DATA misread the NULL marker

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of connectors.
- **Symptom:** Results differed from MySQL in quotes and without an escape character.
- **Cause:** The reader applied the importer's rule.
- **Fix:** That rule moved to the importer.
- **Cost:** None known.
- **Test:** `TestReadRecord` in `internal/base/delimited/reader_test.go`. The original reproduction passes.
