# A parent row counted toward the limit on accessed rows once for each child

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of transactions.
- **Symptom:** 600 children of one 100 KB row failed with 1197.
- **Cause:** Replay looked the parent up, and charged for it, for every child.
- **Fix:** Under format version 3 a transaction or job step remembers the parents that it has found.
- **Cost:** A format change, and one map entry per distinct parent in replay (not measured).
- **Test:** `TestParentRowCountsOncePerTransaction` in `internal/replay/foreign_keys_test.go`. The reproduction passes.
