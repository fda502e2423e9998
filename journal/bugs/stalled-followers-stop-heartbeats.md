# A sudden stall of most followers' disks makes party nodes stale

- **Status:** open
- **Severity:** refusal
- **Found by:** the design of [checkpoints at the followers](../follower-checkpoints.md), and reproduced in the simulation.
- **Symptom:** If the syncs of so many followers stall that no checkpoint forms for over 2 s, party nodes label their reads as stale and refuse writes until one forms. Before, only commits waited.
- **Cause:** The leader has shared its signature, so a follower may hold a checkpoint that the leader lacks. Its heartbeats therefore wait for that checkpoint.
- **Fix:** None for the first stall. After it the leader shares nothing for 10 s, so disks that stay slow stop no heartbeat. Followers could report their signed height with each answer to a heartbeat, which would bound the possible checkpoints.
- **Cost:** None.
- **Test:** `TestHeartbeatsContinueWhileTheDisksOfAllFollowersStall` in `internal/role/ordering/simulation/open_bugs_test.go` is expected to fail.
