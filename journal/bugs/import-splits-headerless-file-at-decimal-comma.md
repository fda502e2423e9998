# A file without a header was split at decimal commas

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of connectors.
- **Symptom:** `birch;41,50` got the price 50.
- **Cause:** The first fitting separator won.
- **Fix:** A tie is refused.
- **Cost:** Such files need `--separator`.
- **Test:** `TestAmbiguousSeparatorIsRefused` in `internal/tool/importer/format_test.go`. The original reproduction passes.
