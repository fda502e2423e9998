# `backup verify` accepted a backup that `backup` could not extend

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** With a missing or altered `.tree` file of a table or of the results, or an altered `ledger/tree`, `verify` exited with 0 and the next `backup` with 1. Those backups restored correctly. One of over 1,024 heights without `results.tree` does not, and `verify` fails in its restore.
- **Cause:** `verify` only ran a restore, which recomputes most tree nodes instead of reading them. An extension appends to these files and scrubs them.
- **Fix:** After its restore, `verify` runs the same scrub as `backup`. Its error says that the backup can be restored but not extended. `restore` still accepts such a backup, because it authenticates everything that it copies.
- **Cost:** `verify` reads the backup twice. Not measured at scale.
- **Test:** `TestVerifyRefusesABackupThatCannotBeExtended` in `internal/party/backup/backup_test.go`.
