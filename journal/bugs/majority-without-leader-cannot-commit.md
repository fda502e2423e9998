# A replica node that reached a log majority but not the leader could not commit

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of faults.
- **Symptom:** Every write failed for as long as that one link was down. A very slow link had the same effect.
- **Cause:** Submissions and heartbeats used only the direct connection to the leader.
- **Fix:** The transport tunnels the TLS connection through another log node when a direct dial fails or takes over 1 s. A handover was rejected: it cannot serve two nodes that lack different links, and it would let a party depose leaders.
- **Cost:** A new service on log nodes. Each party node tries a tunnel to a stopped log node about every 2 s. A node without a current sibling is stale for about 11 s after its link goes silent, and a round trip below about 1 s is not routed around.
- **Test:** `TestReplicaCommitsWithoutAUsableLinkToTheLeader` in `test/replica/log_link_test.go`. The original reproduction passes.
