# A lagging node waited for the log's archive although its peers had the batches

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of the archive and of damaged disks.
- **Symptom:** During an outage of the log's archive, a party node that needed sealed batches stayed at its height. So did a log node if only the leader's archive failed.
- **Cause:** A party node asked verifiers only without heartbeats, which the log kept sending. The leader read only its own archive.
- **Fix:** A party node also asks them if its ledger stays below a heartbeat for 2 s. A checkpoint of the log keys that it knows must cover that heartbeat, or a verifier could serve a branch of retired keys. The leader fetches verified batches from its peers.
- **Cost:** Two streams can overlap until the node is current. A node that cannot verify the log's checkpoints needs a current membership file.
- **Test:** `TestNodeCatchesUpFromAVerifierIfTheLogSendsOnlyHeartbeats` and `TestHeartbeatsOfAReplacedLogMajorityStartNoFallback` in `internal/network/relay`, and `TestLaggingNodeCatchesUpWithoutTheLeadersArchive` in `internal/role/ordering`.
