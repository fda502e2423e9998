# An old heartbeat stalled a pruned replica node whose verifier was unreachable

- **Status:** fixed
- **Severity:** hang
- **Found by:** a long run of the fault suite with membership changes.
- **Symptom:** A joined node reached the log but not its verifier. It stored no batches for about 13 s and committed only after 22 s, although commits never need the verifier.
- **Cause:** A former log leader repeats its last heartbeat. The node compared that root with its own even at a pruned height, and so waited for the verifier under a mutex that storing batches needs.
- **Fix:** It ignores heartbeats below the pruned height.
- **Cost:** None.
- **Test:** `TestHeartbeatNeedsNoPrunedHistory` in `internal/network/relay/freshness_test.go`.
  The stall also exposed an error of the fault suite, which required such a node to settle a hash during the fault. Only the verifier can tell that pruned batches lack a hash,
  so the documented answer is error 1290. The suite now postpones a lookup by hash until after the fault if the verifier is impaired and the node gives that error.
