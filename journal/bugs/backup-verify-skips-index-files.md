# `backup verify` accepted a backup with a damaged index file

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** With a flipped bit in `history/index/*.sst`, `verify` exited with 0, and a later extension failed. With a damaged `results.tree`, `backup` could exit with 2 instead of 1.
- **Cause:** The scrub of a backup read no index, because a restore needs none. The command did not count a hash mismatch of the state as a failed check.
- **Fix:** The scrub verifies the checksum of every block of every index file, including the filter blocks that a scan would skip. A hash mismatch exits with 1.
- **Cost:** `backup` and `backup verify` also read the index files.
- **Test:** `TestVerifyRefusesADamagedIndexFile` in `internal/party/backup/backup_test.go`. The exit code has no Go test.
