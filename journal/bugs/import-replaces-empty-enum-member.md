# The empty ENUM member was replaced

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of connectors.
- **Symptom:** It became NULL or the default.
- **Cause:** Only text and SET could be empty.
- **Fix:** An ENUM with that member can be too.
- **Cost:** None known.
- **Test:** `TestEmptyEnumMemberIsStored` in `internal/tool/importer/format_test.go`. The original reproduction passes.
