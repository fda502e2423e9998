# An unreadable batch gave a countersignature lag of 0

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the console.
- **Symptom:** With its archive unavailable, a node reported a lag of 0 instead of minutes, and a long plot period replaced the Network page with an error. A node that had pruned the oldest unsigned batch reported too small a lag.
- **Cause:** `GetCountersignatureLag` returned 0 on every read error, and took the oldest local batch for a pruned one. The page failed with the first read error.
- **Fix:** The lag is null in the status API, `+Inf` in the metric, and "unknown" in the console and `vinterdb status`. The page plots the readable period, and its banner names the outage.
- **Cost:** `countersignature_lag_seconds` in the status API can be null, and always is on a log node.
- **Test:** `TestVerifierReportsArchiveOutage` in `test/console/outage_test.go`, in Chromium, and `TestQuorumReplacesTheOwnVerifierOnlyUnderDiskPressure` in `internal/party/partynode/prune_test.go`.
