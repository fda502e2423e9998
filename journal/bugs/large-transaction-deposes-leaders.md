# One large transaction deposed every leader on slow links and never committed

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of faults.
- **Symptom:** An INSERT of 7.6 MB caused about ten elections at 50 Mbit/s and ended with error 1180.
- **Cause:** Heartbeats waited behind the batch on the single connection to each follower, so the followers' leases expired.
- **Fix:** Heartbeats have a second connection. The timeouts for a checkpoint and for the first connection allow for the transfer, and a large append is not queued again while it can be in transit.
- **Cost:** Twice the connections and clock messages between log nodes. The effect on commit latency was not measured.
- **Test:** `TestBatchThatOutlastsTheLeaderLeaseCommits` in `internal/role/ordering/peers_test.go`. The original reproduction passes.
