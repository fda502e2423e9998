# `log resume` refused on a log node that had missed key rotations

- **Status:** fixed
- **Severity:** hang
- **Found by:** the project's own review. No release has this bug.
- **Symptom:** The command reported that too few parties had confirmed the log, although all were running. Only `--allow-data-loss` helped.
- **Cause:** A party counted only if one of its nodes answered with a key in the log node's own ledger.
- **Fix:** It uses the survey of `recover-fork`, which now also counts a key that the party's administration key approved.
- **Cost:** One more connection to each node.
- **Test:** `TestLogNodeResumesAfterItMissedKeyRotations` in `test/membership/recovery_test.go`.
