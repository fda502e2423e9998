# Verifiers with empty disks never found a log whose nodes had all been replaced

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test, with seed 3065 of the [network simulation](../network-simulation.md).
- **Symptom:** After all log nodes were replaced and every verifier lost its disk, the verifiers stayed at height 0, so nothing was countersigned.
- **Cause:** A node learned of new log nodes only from the batches with their replacements. Its fallback sources were its siblings, which had pruned the first batches, and the other verifiers, which were empty too.
- **Fix:** A node without heartbeats asks its siblings to prove replacements, and offers the new log nodes as fallback sources.
- **Cost:** One connection to each sibling per round of fallback sources. A silent sibling delays that round by 1 s.
- **Test:** `TestEmptyNodeFindsTheNewLogNodeThroughASiblingWithoutTheBatches` in `internal/network/relay/fallback_test.go`.
