# `FOUND_ROWS()` is 0 in `vinterdb sql`

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of connectors.
- **Symptom:** `FOUND_ROWS()` returns the preceding query's warning count. The warnings of writes are not printed.
- **Cause:** The shell sends `SHOW WARNINGS` after each query, which sets the value, and never after a write.
- **Fix:** `SHOW WARNINGS` keeps `FOUND_ROWS()`, as in MySQL 8.4. The driver hides the warning count, so the shell asks after every statement, and sets `ledger_warnings_keep_row_count` so that this leaves `ROW_COUNT()` unchanged.
- **Cost:** One round trip per write. A server of an earlier release lacks the variable, and the shell then omits the warnings of writes.
- **Test:** `TestShellPreservesFoundRowsAndRowCount` and `TestShellPrintsWarningOfWrite` in `internal/tool/sqlshell/shell_test.go`.
