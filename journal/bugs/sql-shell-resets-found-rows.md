# `FOUND_ROWS()` is 0 in `vinterdb sql`

- **Status:** partly fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of connectors (report clients/19).
- **Symptom:** `FOUND_ROWS()` returns the preceding query's warning count. The warnings of writes are not printed.
- **Cause:** The shell sends `SHOW WARNINGS` after each query, which sets the value, and never after a write.
- **Fix:** `SHOW WARNINGS` keeps `FOUND_ROWS()`, as in MySQL 8.4. The warnings of writes are still omitted: the statement resets `ROW_COUNT()`, as in MySQL, and the driver hides the warning count.
- **Cost:** none known
- **Test:** `TestShellPreservesFoundRowsAndRowCount` in `internal/tool/sqlshell/shell_test.go`. `TestShellPrintsWarningOfWrite` is expected to fail.
