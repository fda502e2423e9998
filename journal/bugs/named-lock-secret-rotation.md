# `GET_LOCK` had two holders while the party secret was replaced

- **Status:** partly fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of operations (report operations/02).
- **Symptom:** During the documented rolling restart, connections on a restarted and on a waiting node both got one lock and committed.
- **Cause:** A lock's record is named by an HMAC under the party secret.
- **Fix:** A record names the secret to which all locks belong. A node with another secret waits until none is live, and then deletes them and takes over, which also fences their holders. Keeping the first secret for ever was rejected, because a leaked secret would go on revealing lock names.
- **Cost:** During the replacement, one live lock blocks every lock on the nodes with the other secret. One more read per acquisition. Nodes of the previous release ignore the record, so an upgrade must finish before the secret is replaced.
- **Test:** `TestLockStaysExclusiveWhileTheSecretIsReplaced` in `internal/sql/namedlock/holder_test.go`.
