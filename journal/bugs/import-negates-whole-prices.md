# The importer negated whole prices

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of connectors.
- **Symptom:** `120,-` was stored as -120.
- **Cause:** Any trailing dash was a sign.
- **Fix:** Such a cell is refused. An ordinal such as `1.` does not set the decimal mark.
- **Cost:** These files must be respelled.
- **Test:** `TestValues` in `internal/tool/importer/format_test.go`. The original reproduction passes.
