# The feed synced its cursor but not its output

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of connectors.
- **Symptom:** A power loss could skip events.
- **Cause:** The output was only flushed.
- **Fix:** A regular file is synced first.
- **Cost:** One sync per second; not measured.
- **Test:** `TestCursorFileNeverSkipsOutput` in `internal/role/replica/changefeed/print_test.go`. The original reproduction passes.
