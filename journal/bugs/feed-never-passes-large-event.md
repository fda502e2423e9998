# The feed never passed a slow event

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of connectors.
- **Symptom:** It reconnected every 5 s.
- **Cause:** The timeout covered a whole line.
- **Fix:** It covers one read.
- **Cost:** None known.
- **Test:** `TestSlowEventIsNoSilence` in `internal/role/replica/changefeed/print_test.go`.
