# A log node with an old disk never recovered after all its peers had been replaced

- **Status:** fixed
- **Severity:** hang
- **Found by:** a long run of the fault suite with membership changes.
- **Symptom:** `log1` and `log2` were replaced, and `log3` then started from an earlier or empty disk. It stayed at "recovering after a restart; no answer from log1, log2".
- **Cause:** A log node learned of newer log nodes only from its log, its membership file and the log nodes that those name. All of these were retired, and it refused their successors' keys.
- **Fix:** While it has no leader, it asks the verifiers and the known log addresses for the proof of a replacement that party nodes already use, and makes the proven log nodes its peers. The voters still follow only from its log.
- **Cost:** One connection per verifier and log node every 3 s while a log node has no leader.
- **Test:** `TestLogNodeWithAnOldDiskFindsTheSuccessorsOfAllItsPeers` in `test/simulation/branch_scenarios_test.go`.
