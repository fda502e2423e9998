# A file that changed after validation was imported

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of connectors.
- **Symptom:** Rows were missing and a price was cut.
- **Cause:** The passes were not compared.
- **Fix:** Each block must match the hash of its first read.
- **Cost:** Hashing; not measured.
- **Test:** `TestFileChangedAfterValidationIsRefused` in `internal/tool/importer/format_test.go`.
