# A backup on a full or read-only disk could not be restored or verified

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the operator's procedures.
- **Symptom:** After an extension had filled the backup's disk, `restore` and `backup verify` exited with 2.
- **Cause:** Both took a write lock on the backup and opened its stores, whose recovery writes files.
- **Fix:** They take a read lock, and open a tree of symbolic links in the destination's staging directory. A file that a store opens for writing is copied there first. A read-only mode of both stores would have needed a second recovery path for interrupted backups.
- **Cost:** The destination needs symbolic links, and temporary space for the ledger's index, tree and last segment, and for any compaction of the backup's index.
- **Test:** `TestRestoreDoesNotWriteToTheBackup` in `internal/party/backup/backup_test.go`. The original reproduction passes.
