# A removed party could not read its pruned history

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of documented behavior.
- **Symptom:** `LEDGER_RECEIPT` failed with "the party has no verifier" while that verifier ran.
- **Cause:** A node that had received the batch of its party's removal no longer accepted its own party's keys.
- **Fix:** The last nodes of a removed party stay each other's peers.
- **Cost:** none known.
- **Test:** `TestRemovedPartyReadsPrunedHistoryFromItsVerifier` in `internal/party/partynode/prune_test.go`. The original reproduction, which depends on timing, passed its one rerun.
