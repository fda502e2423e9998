# The Go client accepted the nodes of two parties, and one key committed twice

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the clients.
- **Symptom:** Each start of the application wrote as the party that answered first.
- **Cause:** `Open` returned at the first current node.
- **Fix:** It waits for every node's first probe. A node that is down at that time is checked when it returns.
- **Cost:** `Open` takes 2 s if a node does not answer.
- **Test:** `TestInvalidConfig` in `client/client_test.go`. The original reproduction passes.
