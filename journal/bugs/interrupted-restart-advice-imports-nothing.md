# The advice after an interrupted restart imported nothing

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of connectors.
- **Symptom:** It said to omit `--restart`.
- **Cause:** It assumed a commit.
- **Fix:** It says that nothing was imported, or names the key to resolve.
- **Cost:** None known.
- **Test:** `TestInterruptedRestartContinuesWithoutTheFlag` in `internal/tool/importer/resume_test.go`. The original reproduction passes.
