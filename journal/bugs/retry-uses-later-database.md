# A retry at `COMMIT` ran earlier statements in a database that was selected later

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the clients' fixes.
- **Symptom:** A transaction inserted `DATABASE()`, changed its database with `COM_INIT_DB`, and lost a conflict. The server's retry stored the later name. Release f416a5f has the bug.
- **Cause:** `USE` prevented that retry, but `COM_INIT_DB` did not.
- **Fix:** Both prevent it.
- **Cost:** The client gets error 1213 and repeats such a transaction itself.
- **Test:** `TestCommitDoesNotRepeatStatementsInALaterDatabase` in `internal/sql/engine/init_database_test.go`.
