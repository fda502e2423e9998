# One dispute bundle exhausted a verifier's memory

- **Status:** fixed
- **Severity:** crash
- **Found by:** an independent model-run test of guards.
- **Symptom:** A bundle of 10,000 rows with a 60 kB default took more than 1.5 GiB.
- **Cause:** A proof holds a fill value once, the report repeats it per row, and the size was checked after rendering.
- **Fix:** Each row and change is charged before it is formatted, and rendering stops at the limit.
- **Cost:** A new bundle's report has at most 64 MiB instead of 256 MiB.
- **Test:** `TestBundleWithRepeatedFillValueIsRefusedBeforeRendering` in `internal/audit/auditor/bundle_test.go`. The original reproduction passes.
