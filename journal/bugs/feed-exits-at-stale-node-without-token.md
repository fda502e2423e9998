# `feed --follow` exited at a stale node that had not received its token

- **Status:** fixed
- **Severity:** availability
- **Found by:** an independent model-run test of connectors.
- **Symptom:** The command moved to a node that had been cut off since before the token's creation, got status 401 and exited.
- **Cause:** A stale node's refusal of an unknown token was final.
- **Fix:** A stale replica node answers with 503, so clients retry or move on. A verifier still answers with 401, on which its console signs out.
- **Cost:** A client with an invalid token gets the final refusal only from a current replica node.
- **Test:** `TestStaleNodeDoesNotRejectTokenThatItHasMissed` in `internal/role/replica/token_test.go`. The original reproduction passes.
