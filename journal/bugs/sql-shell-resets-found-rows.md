# `FOUND_ROWS()` is 0 in `vinterdb sql`

- **Status:** open
- **Severity:** wrong answer
- **Found by:** an independent model-run test of connectors (report clients/19).
- **Symptom:** `FOUND_ROWS()` returns the preceding query's warning count. The warnings of writes are not printed.
- **Cause:** The shell sends `SHOW WARNINGS` after each query, which sets the value, and never after a write.
- **Fix:** None was tried, for lack of time. Try restoring `foundRowCount` in the engine's `showWarnings`. Sending the statement after writes must also preserve `ROW_COUNT()`.
- **Cost:** none known
- **Test:** `TestShellPreservesFoundRowsAndRowCount` and `TestShellPrintsWarningOfWrite` in `internal/tool/sqlshell/shell_test.go` are expected to fail.
