# A feed from now skipped changes after an early crash

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of connectors.
- **Symptom:** The restart began later.
- **Cause:** No cursor was saved in the first second.
- **Fix:** It is saved before any output.
- **Cost:** None known.
- **Test:** `TestCursorFileNeverSkipsOutput` in `internal/role/replica/changefeed/print_test.go`. The original reproduction passes.
