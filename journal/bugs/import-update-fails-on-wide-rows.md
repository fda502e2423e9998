# A chunk above a server limit could not be imported

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of connectors.
- **Symptom:** Error 1197.
- **Cause:** Chunks had a fixed size.
- **Fix:** A chunk is halved until it fits. A part's key covers the rows up to its last one.
- **Cost:** A split chunk is not atomic.
- **Test:** `TestUpdateAboveServerLimitIsSplit` and `TestSplitChunkResumesAfterCorrection` in `internal/tool/importer/resume_test.go`.
