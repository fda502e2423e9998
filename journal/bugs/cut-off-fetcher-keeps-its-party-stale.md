# A party stayed stale although one of its nodes reached the log

- **Status:** fixed, before any release had it
- **Severity:** hang
- **Found by:** an independent model-run test, which cut random links of one party in the [network simulation](../network-simulation.md).
- **Symptom:** While only the verifier or one replica node reached the log, all four nodes were stale for 8 s. A node that reached only a sibling other than the fetcher and the standby stayed stale for the whole partition.
- **Cause:** An open connection, which outlasts a partition by 10 s, or a sibling as a fallback source let a node claim to be the fetcher. It took the role from the node that reached the log,
  and each rejection doubled that node's timeout, up to 19 s. A following sibling had no heartbeats of its own to pass on.
- **Fix:** A claim needs a log node that has sent something in the last 1.5 s. The timeout for a stalled fetcher is at most 1.2 s. A node reports that it is cut off, and its siblings then connect to the log.
  In 40 random partitions, the longest stale period was then 0.2 s.
- **Cost:** While the log is unreachable, every party node dials it.
- **Test:** `TestNodesThatReachOnlyTheirVerifierStayFresh` in `test/simulation/distribution_test.go`, and `TestOnlyAReachableLogNodeSupportsAClaim` and `TestEarlierRejectionsDoNotProlongAStall` in `internal/network/relay/fetcher/party_test.go`.
