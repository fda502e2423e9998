# The Go client returned a stale node's error although another node was current

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of connectors.
- **Symptom:** After one of three nodes was paused, 9 of 96 queries of a new table got error 1146.
- **Cause:** An error packet has no label, so the client took the error as final.
- **Fix:** A statement that fails on a stale snapshot raises warning 1642. The client reads the warnings of a failed query, also one that `Transaction.Exec` sent, and treats that one as a stale label. Asking whether the node is stale now would miss one that has just caught up; that is all that a node of an earlier release can tell.
- **Cost:** One round trip for each failed query, and each failed statement of a transaction.
- **Test:** `TestQueryThatFailsOnStaleNodeRunsOnCurrentOne` and the three tests after it in `client/query_test.go`. The original reproduction passes.
