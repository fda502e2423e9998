# Some failed reads on a stale node had no label

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the clients' fixes.
- **Symptom:** A failed `SHOW GRANTS`, `PREPARE` or `USE` on a stale node raised no warning 1642. `vinterdb user` and `vinterdb sql` printed no warning after an error.
- **Cause:** Those statements discarded the node's staleness, and the commands returned before they read the warnings.
- **Fix:** Those statements and `COM_INIT_DB` raise 1642 if they fail, and the commands print warnings after an error too. A refused login has no session that could hold a warning.
- **Cost:** One round trip after a command's error.
- **Test:** `TestFailedInitDatabaseOnAStaleNodeIsLabeled` in `internal/sql/engine/init_database_test.go`, `TestShellLabelsFailureOnStaleNode` in `internal/tool/sqlshell/shell_test.go` and `TestUserCommandLabelsStaleFailure` in `cmd/vinterdb/user_test.go`.
