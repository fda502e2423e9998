# `FLUSH PRIVILEGES` did not commit the open transaction

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** a model-run comparison with MySQL 8.4.
- **Symptom:** A `ROLLBACK` or a disconnect after `FLUSH PRIVILEGES` discarded writes that MySQL keeps.
- **Cause:** It was parsed as the same command as an empty statement.
- **Fix:** It commits implicitly.
- **Cost:** None.
- **Test:** `TestFlushPrivilegesCommits` in `internal/sql/connection_test.go`.
