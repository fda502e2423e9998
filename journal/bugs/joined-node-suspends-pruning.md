# Pruning passes failed after a join

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of storage.
- **Symptom:** The node logged "pruning is suspended" with a missing offsets file.
- **Cause:** A log that starts at a block boundary has no first chunk, but the chunk list always names one, and `DiscardBefore` tried to split it.
- **Fix:** An absent first chunk has nothing to discard.
- **Cost:** None known.
- **Test:** `TestJoinedStorePrunesALogThatStartsAtABlockBoundary` in `internal/storage/state/join_test.go`.
