# `backup verify` exits with 2 instead of 1 for a backup that has lost files

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** `backup verify` and `restore` refused such a backup, but with the exit code of an operational error. That happened without `backup.json`, `ledger`, `ledger/index`, `history` or `history/index`, and for a truncated ledger index or a damaged end of the LSM's manifest.
- **Cause:** A store without those files opens as an empty or older one, and the later read of a missing height is not classified as corruption. The ledger read from its index before it checked that file's length.
- **Fix:** A restore compares both stores' heights with the manifest before it copies, and the ledger checks its index when it opens. A directory with `history` but no `backup.json` counts as damaged. One with neither is no backup, and still gives 2.
- **Cost:** None.
- **Test:** `TestMissingPartOfABackupIsReportedAsCorruption` in `internal/party/backup/backup_test.go`.
