# `log resume` lost saved transactions if a waiting node had an old disk

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of backup, upgrade, membership and recovery.
- **Symptom:** The log continued without five saved commits, and every party raised `fork`.
- **Cause:** The node resumed without asking the parties, which held the missing checkpoints.
- **Fix:** It asks every node for its checkpoint. It refuses if an authentic one is beyond the remaining logs, or if fewer than a quorum of the
  parties answer.
- **Cost:** The command takes 1 to 4 s longer, and needs `--allow-data-loss` while most parties are down. A batch that only unreachable nodes hold can
  still be lost.
- **Test:** `TestResumeIsRefusedUnlessThePartiesConfirmTheLog` in `internal/role/ordering/operator_test.go`. The original reproduction ends with that
  refusal, and its control passes.
