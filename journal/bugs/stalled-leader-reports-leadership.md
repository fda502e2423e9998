# A leader with a stalled disk kept reporting its leadership

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test, as a lead.
- **Symptom:** After the failover, two log nodes had `leader: true` in `/v1/status`, and the stalled one was still ready.
- **Cause:** The state machine publishes its status after each input, and was blocked in a write.
- **Fix:** After 2 s in one input, a log node reports no leader and is not ready, with a detail that names the disk.
- **Cost:** One clock reading per input.
- **Test:** `TestLeaderWithAStalledDiskReportsNoLeadership` in `internal/role/ordering/stalled_disk_test.go`.
