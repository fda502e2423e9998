# `GET_LOCK` had two holders while the party secret was replaced

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of operations.
- **Symptom:** During the documented rolling restart, connections on a restarted and on a waiting node both got one lock and committed.
- **Cause:** A lock's record is named by an HMAC under the party secret.
- **Fix:** A record names the secret to which all locks belong. A node with another secret waits until none is live, and then deletes them and takes over, which also fences their holders. Keeping the first secret for ever was rejected, because a leaked secret would go on revealing lock names. Release f416a5f neither reads nor writes that record, so `key rotate-secret` refuses while a replica node of the party may run it. `RELEASE_LOCK` of a lost lock that was acquired twice returned 1, and now checks the ledger. Still open: a node of f416a5f can itself issue a new secret, and if that is installed during the upgrade, the bug remains. Such a node reads only the record that its own secret names, which a node with the new secret cannot derive. Blocking on all live locks while the record is absent was rejected: it covers only one order of acquisition, and blocks unrelated locks in every upgrade.
- **Final fix:** Release f416a5f can no longer run beside this one, so every node reads that record. The check in `key rotate-secret` is deleted.
- **Cost:** During the replacement, one live lock blocks every lock on the nodes with the other secret. One more read per acquisition. A nested `RELEASE_LOCK` fails on a stale node.
- **Test:** `TestLockStaysExclusiveWhileTheSecretIsReplaced` and `TestReleaseReportsALostLockThatWasAcquiredTwice` in `internal/sql/namedlock/holder_test.go`.
