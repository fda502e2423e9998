# The Go client of f416a5f can return error 1440 for a key that has committed

- **Status:** not a bug
- **Severity:** other promise
- **Found by:** an independent model-run test of connectors.
- **Symptom:** After the nodes were upgraded, `RunTransactionWithKey` of f416a5f was repeated after an unknown outcome. The first attempt committed after the key lookup, the function computed another value, and the call returned error 1440, which says that the key has committed.
- **Cause:** Error 1440 is new, and only this release's client settles it. Earlier nodes confirmed any request under a committed key.
- **Fix:** None; the changelog says to upgrade the Go client before the nodes. An independent model-run check agreed that the incompatibility is intended, and confirmed that the new client works with nodes of all three releases.
- **Cost:** Applications that use `RunTransactionWithKey` must be rebuilt.
- **Test:** `TestFailedFunctionReportsTheCommitOfAnEarlierCall` in `client/commit_test.go` covers the new client's key lookup after a failure. No test runs the previous client.
