# After a burst, a node on a slow link downloads the ledger several times and stays stale

- **Status:** fixed
- **Severity:** refusal
- **Found by:** an independent model-run test with a bandwidth-limiting proxy.
- **Symptom:** With three log nodes, a 10 Mbit/s downlink and a load of 38% of it, one 2 MB transaction left a replica node over 130 batches behind after 45 s. Three or four sources each sent it the same batches. The third release, which has no fallback, also took three streams: it recovered after 15 and 18 s, and once not within 30 s.
- **Cause:** Inferred from the code and the byte counts: a backlog delays the source's heartbeats, so the node selects an idle source and also starts the fallback. Each new stream repeats the backlog and delays heartbeats further, and unsubscribing does not discard queued batches.
- **Fix:** [One fetcher per party](../party-fetcher.md) pulls disjoint ranges, and heartbeats have their own connection.
  An earlier fix was partial. A node closed a deselected or fallback connection after 64 KiB of consecutive batches that it already had. The case above recovered within 12 s in five of five runs. The node still alternated between sources: at a load of 60%, or after a 7 MB transaction, it had not caught up after 45 s. Neither had four nodes that shared the link at a load of 20%, with or without the partial fix. An attempt kept the source and started no fallback while batches arrived. It recovered in 3 s, but was dropped because it would let a slow source keep the node from faster ones. A source can already do that during a catch-up if its heartbeats are under 2 s old, as a unit test with a throttled log node showed with and without the partial fix. A whole fix must tell a slow source from a slow downlink.
- **Cost:** A second connection to each source.
- **Test:** `TestPartyCatchesUpAtTheRateOfItsLink`, `TestLargeBatchCrossesASlowLinkAboutOnce` and `TestFaultySourceBarelySlowsACatchUp` in `internal/network/relay/fetcher`, and `TestLaggingPartyDownloadsTheLedgerOnce` in `internal/network/relay`.
