# A chunk above a server limit could not be imported

- **Status:** partly fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of connectors (report clients/10).
- **Symptom:** Error 1197.
- **Cause:** Chunks had a fixed size.
- **Fix:** Updates are split. Inserts are not, because a resumed run must learn where a part ended; try the receipt's row count.
- **Cost:** A split update is not atomic.
- **Test:** `TestUpdateAboveServerLimitIsSplit` in `internal/tool/importer/resume_test.go`. The original reproduction passes.
