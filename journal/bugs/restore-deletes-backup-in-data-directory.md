# `restore` deleted a backup in `data_dir/restore`

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of the operator's tools, and a developer's reading of the code.
- **Symptom:** A backup that was copied to `restore` in the empty data directory was deleted by the command that should restore it.
- **Cause:** That was the name of the staging directory, which each run deleted first.
- **Fix:** The staging directory is `.vinterdb-partial-restore`. Any `restore` in the data directory now counts as content, so the command refuses to run.
- **Cost:** The remains of an earlier release's killed restore must be deleted by hand.
- **Test:** `TestRestoreKeepsBackupInsideTheDataDirectory` in `internal/party/backup/backup_test.go`.
