# Another party's valid INSERT failed a schema job

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of open leads.
- **Symptom:** 120 short rows with one large parent ended the owner's `ADD FOREIGN KEY` with 1197.
- **Cause:** Replay took the writer's limit on accessed rows for a violation of the job's target.
- **Fix:** Under format version 3 that limit aborts the writer, as its work limit does. A parent also counts only once, so this INSERT commits.
- **Cost:** A format change.
- **Test:** `TestWriterOverItsLimitDoesNotFailAJob` in `internal/replay/foreign_keys_test.go`. The reproduction passes.
