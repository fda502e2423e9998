# `backup` succeeded on a directory that could not be restored

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of open leads.
- **Symptom:** After a history file was lost, an extension exited with 0 and `restore` failed.
- **Cause:** An extension checked only the heights that it copied.
- **Fix:** Before it writes the manifest, `backup` rehashes every stored batch, version and result. Checking only that the files exist would have missed damaged ones.
- **Cost:** Each run reads the whole backup from its disk, so its time follows the whole history. The transfer stays incremental. Not measured at scale.
- **Test:** `TestDamagedBackupIsNotExtended` in `internal/party/backup/backup_test.go`.
