# An unknown countersigned height was shown as 0

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the console.
- **Symptom:** After a restart, a party whose verifier was down had the countersigned height 0 in `ledger.parties`, the console, the status and the metrics. A replica node derived its lag from that 0.
- **Cause:** A missing entry was read as 0.
- **Fix:** The column is NULL, the status API omits the member, the metric is `NaN`, and the console and `vinterdb status` say "unknown". The lag is then unknown too. `quorum_height` stays a number, because it says what this node can prove and `VinterDBQuorumStalled` compares it.
- **Cost:** A query or script for lagging parties must also test for these values.
- **Test:** `TestUnknownCountersignedHeightIsNotZero` in `test/console/outage_test.go`, and `TestScripts` with `internal/sql/testdata/history.txt`.
