# More than 128 simultaneous reads of pruned history failed although the verifier was healthy

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of old and large networks.
- **Symptom:** Most of 400 simultaneous `AS OF` queries got error 1290.
- **Cause:** Each request without an idle connection opened one, and an endpoint accepts 128 from a peer for all services together.
- **Fix:** At most 64 requests run at once, on pooled connections. The others wait, and fail together if a dial fails meanwhile, so an outage is reported as quickly as without the queue.
- **Cost:** 64 requests that wait for a slow archive delay the other reads of pruned history.
- **Test:** `TestConcurrentHistoryReadsWaitForAConnection` in `internal/party/partynode/prune_test.go`. The original reproduction passes.
