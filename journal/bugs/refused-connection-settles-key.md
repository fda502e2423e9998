# `ExecWithKey` returned a final error for a committed key when it could not connect

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of clients and connectors.
- **Symptom:** A repetition that met `sql.max_connections` (1040) or a locked account (1045) returned that error, which promises that no call with the key has committed.
- **Cause:** The client assumed that every server error was the reply to the write, which fences the key.
- **Fix:** The assumption is removed: every failed call under a caller's key looks the key up, and returns `*UnknownOutcomeError` if it cannot. Error 1040 is retried as overload.
- **Cost:** A failed `ExecWithKey` commits a second fence.
- **Test:** `TestRefusedConnectionDecidesNoOutcome` in `client/commit_test.go`.
