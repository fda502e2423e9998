# An old quorum statement made a pruned replica node's receipts wait for its verifier

- **Status:** fixed
- **Severity:** hang
- **Found by:** the [network simulation](../network-simulation.md), whose clock stopped.
- **Symptom:** After a power loss of every machine, a verifier reported a quorum statement below its replica node's pruned height. Every receipt and status request of that node then waited for a request to the verifier, although commits never need it.
- **Cause:** `GetQuorumStatement` verified the statement's log root, which needed pruned tree nodes, and held the client's mutex meanwhile.
- **Fix:** It skips such a statement. The goroutine that receives it from the verifier verifies it, without the mutex.
- **Cost:** None.
- **Test:** `TestOnlyTheConnectionReadsPrunedHistoryForAStatement` in `internal/party/verifierclient/pruned_statement_test.go`.
