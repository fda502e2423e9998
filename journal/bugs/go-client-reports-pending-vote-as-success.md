# The Go client reported a pending vote as a successful schema change

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the clients.
- **Symptom:** A repeated `ExecWithKey` returned a receipt and no error. Its `LastInsertID` was also always 0.
- **Cause:** The client took the key's receipt for the statement's result.
- **Fix:** After it finds a receipt, it sends the statement again, and the server answers from the request record.
- **Cost:** Two more round trips for a repetition or a lost reply.
- **Test:** `TestPendingVoteIsAnErrorAfterALostReplyAndInARepetition` in `client/commit_test.go`. The original reproduction passes.
