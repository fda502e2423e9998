# `proposal create recover-fork` overlooked a longer ledger behind rotated keys

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the fixes to fork recovery.
- **Symptom:** The command continued the shorter branch without `--allow-data-loss` if the party on the longer one had rotated its keys there.
  No release has this bug; f416a5f has no such check.
- **Cause:** The survey needed keys that both sides knew, and treated any refusal as an unreachable node.
- **Fix:** Any key may answer the survey for a party node, also for `log resume`, although only a known key counts as that party's confirmation.
  `create recover-fork` also asks through the comparison service, which accepts a proof of the proposer's key and proves replaced log nodes.
- **Cost:** One more connection per node. A node of f416a5f has no comparison service, so it answers only a proposer whose key it knows.
- **Test:** `TestPeerQueryFindsALongerLedgerDespiteDifferentKeys` and `TestRelayQueryTakesACheckpointButNoConfirmationFromAnUnknownKey` in
  `internal/network/integrity/peer_branches_test.go`. The original reproduction passes.
