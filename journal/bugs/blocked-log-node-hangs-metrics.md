# The metrics of a blocked log node did not answer

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of [an earlier fix](stalled-leader-reports-leadership.md).
- **Symptom:** While a write blocked a log node, `/metrics` hung, so `log_leader_id` = 0 was never scraped. In the first 2 s, so did `/v1/status` of a node that was recovering or had no leader.
- **Cause:** The overload counter and the list of awaited voters were read under the state machine's mutex, which the write held.
- **Fix:** Each input publishes copies of both, and the status and the metrics read only those.
- **Cost:** One atomic store per input, and one list of voters per input while there is no leader.
- **Test:** `TestLeaderWithAStalledDiskReportsNoLeadership` in `internal/role/ordering/stalled_disk_test.go` and `TestRecoveringNodeServesItsStatusDuringABlockedWrite` in `internal/role/ordering/operator_test.go`.
