# A node that was down while all log nodes were replaced never caught up

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of operations.
- **Symptom:** A party's first replica node stayed without heartbeats although its verifier was current.
- **Cause:** A node followed only the log nodes that it knew and the siblings ranked before it.
- **Fix:** A node without heartbeats takes batches from its party's other nodes and from any verifier, also one whose key it does not know yet. It verifies them as usual and takes no heartbeats from those sources.
- **Cost:** During an outage of the log, each party node dials its peers in turn. A node that missed the retirement of a log majority cannot tell a branch forged with those keys from the real one, so it asks its own party first. If its membership file has the retirement, it refuses that branch.
- **Test:** `TestNodeCatchesUpAfterAllItsPeersWereReplaced` in `internal/network/relay/fallback_test.go`. The original reproduction passes.
