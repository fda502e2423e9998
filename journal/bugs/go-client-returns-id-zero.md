# Client.Exec returned the ID 0 after a lost reply

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the fixes to transactions.
- **Symptom:** Before format version 3, the call succeeded with the wrong `LastInsertID`.
- **Cause:** The client ignored error 1440 of its own repetition.
- **Fix:** The server derives more IDs. If it cannot, the client returns `UnknownOutcomeError`.
- **Cost:** That error replaces a success.
- **Test:** `TestCommitWithoutARequestRecordIsNotConfirmedAsAStatement` in `client/commit_test.go`. The original reproduction passes.
