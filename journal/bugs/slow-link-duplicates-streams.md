# After a burst, a node on a slow link downloads the ledger several times and stays stale

- **Status:** open
- **Severity:** refusal
- **Found by:** an independent model-run test with a bandwidth-limiting proxy.
- **Symptom:** With three log nodes, a 10 Mbit/s downlink and a load of 38% of it, one 1 MB transaction left a replica node over 130 batches behind after 45 s. Three or four sources each sent it the same batches.
- **Cause:** Inferred from the code and the byte counts: a backlog delays the source's heartbeats, so the node selects an idle source and also starts the fallback. Each new stream repeats the backlog and delays heartbeats further.
- **Fix:** None was built, because each candidate weakens the failover. Keeping a source while the ledger grows lets a slow source keep the node stale. Closing a deselected connection discards its partial group, so repeated switches could stop all progress. A fix must tell a slow source from a slow downlink.
- **Cost:** None.
- **Test:** `TestGrowingLedgerStartsNoSecondStream` in `internal/network/relay/slow_link_test.go` is expected to fail. It shows only the fallback's stream.
