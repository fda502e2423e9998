# `backup` hung if its node paused

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of open leads.
- **Symptom:** The command held the directory's lock without end, so no other backup could run.
- **Cause:** Only the auditor's requests had a stall timeout.
- **Fix:** That timeout belongs to the HTTP client of all commands.
- **Cost:** A command fails if its node sends nothing for two minutes.
- **Test:** `TestBackupFailsIfItsNodeStalls` in `internal/party/backup/backup_test.go`.
