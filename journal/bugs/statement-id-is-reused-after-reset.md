# A stale statement handle ran another statement after a reset or change of user

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of clients.
- **Symptom:** A handle of a SELECT from before `COM_RESET_CONNECTION` executed a DELETE that was prepared afterwards.
- **Cause:** `clearStatements` replaced the statement table, and with it the generation count in each slot's ID.
- **Fix:** It closes each statement and keeps the slots. The stale handle gets error 1243.
- **Cost:** A connection keeps its empty slots until it ends, at most 16,382.
- **Test:** `TestStatementIDStaysInvalidAfterAResetOrChangeOfUser` in `internal/sql/wire/handshake_test.go`.
