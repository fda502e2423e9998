# A log node on its rebuilt disk waited for peers that had been replaced

- **Status:** fixed
- **Severity:** hang
- **Found by:** the [network simulation](../network-simulation.md), in 2 of about 200 seeds.
- **Symptom:** After a recovery, `log1` and `log2` were replaced. `log3` then started from the disk that `log rebuild` had written, and stayed at "recovering after a restart; no answer from log1, log2".
- **Cause:** It [found their successors](old-log-disk-knows-only-retired-peers.md), but took no consensus message until it had [agreed on the recovery batch](rebuild-depends-on-approvals.md), for which it asked only the voters of its own log.
- **Fix:** It also asks the successors, and adopts the batch of any that has a final one.
- **Cost:** None.
- **Test:** `TestLogNodeOnItsRebuiltDiskJoinsTheSuccessorsOfAllItsPeers` in `test/simulation/scenario_test.go`.
