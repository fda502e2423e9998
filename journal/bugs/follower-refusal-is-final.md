# `proposal submit` reported a refusal of an activation that took effect

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of upgrades.
- **Symptom:** With one log follower of f416a5f, `activate-format 3` exited with "the log refused the request", and version 3 was active three seconds later.
- **Cause:** The command asks every log node and took the first refusal as final. That follower cannot decode the proposal.
- **Fix:** After a refusal the command asks that node for its status, and only the leader's refusal is final.
- **Cost:** One more round trip for a refusal. Without a leader, an invalid proposal waits for the timeout.
- **Test:** `TestOnlyTheLeadersRefusalOfAProposalIsFinal` in `internal/network/logclient/proposal_test.go`.
