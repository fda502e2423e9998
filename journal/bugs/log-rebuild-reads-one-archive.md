# `log rebuild` could not read a verifier that has both `archive_dir` and `archive_url`

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** The command failed with either location, and its repetition blamed the new log node for holding another branch.
- **Cause:** `--from-archive` kept one value, and a read error was reported as a mismatch.
- **Fix:** The flag can be repeated, and a read error is reported as such.
- **Cost:** None known.
- **Test:** `TestRebuildSourceCanHaveBothKindsOfArchive` in `internal/role/ordering/rebuild_test.go`. The original reproduction passes.
