# An interrupted feed reported success

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of connectors (report without a script).
- **Symptom:** Incomplete output had exit code 0.
- **Cause:** Cancellation was always ignored.
- **Fix:** It is an error without `--follow`.
- **Cost:** None known.
- **Test:** `TestInterruptionFailsUnlessFollowing` in `internal/role/replica/changefeed/print_test.go`.
