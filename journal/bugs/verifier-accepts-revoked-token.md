# A verifier accepted a revoked token, and refused a new one, after the command had returned

- **Status:** fixed
- **Severity:** security
- **Found by:** an independent model-run test of the connectors.
- **Symptom:** On a loaded machine, 25 of 80 revoked tokens still got status 200 at the verifier, and 25 of 80 new ones the final 401. The window was the verifier's replay lag.
- **Cause:** The command waited only for the sibling replica nodes.
- **Fix:** After the commit, the node announces the record and its height to the party's other nodes. Each waits up to 2 s to apply it, and answers that one token with 503 until it has.
- **Cost:** A token command makes one call to each other node of the party, and takes up to 4 s longer if one does not answer. Such a node, or one of an earlier release, learns of the change only by replay.
- **Test:** `TestLaggingVerifierDoesNotAnswerFromTheOldRecordOfAToken` in `internal/role/replica/token_test.go`.
