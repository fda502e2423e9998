# A time range was read as an offset

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of connectors.
- **Symptom:** `14:00-18:00` became the next morning.
- **Cause:** Any offset was valid.
- **Fix:** Offsets are bounded, and a negative one needs seconds, a preceding space or the ISO form.
- **Cost:** Such cells are refused.
- **Test:** `TestValues` in `internal/tool/importer/format_test.go`. The original reproduction passes.
