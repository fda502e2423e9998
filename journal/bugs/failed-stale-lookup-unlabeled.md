# Some failed reads on a stale node had no label

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the clients' fixes.
- **Symptom:** A failed `SHOW GRANTS`, `PREPARE` or `USE` on a stale node raised no warning 1642. `vinterdb user` and `vinterdb sql` printed no warning after an error.
- **Cause:** Those statements discarded the node's staleness, and the commands returned before they read the warnings.
- **Fix:** The statements raise 1642 if they fail, and the commands print warnings after an error too. `COM_INIT_DB` and the login record no warnings, as before.
- **Cost:** One round trip after a command's error.
- **Test:** `TestShellLabelsFailureOnStaleNode` in `internal/tool/sqlshell/shell_test.go` and `TestUserCommandLabelsStaleFailure` in `cmd/vinterdb/user_test.go`.
