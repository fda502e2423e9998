# After a restore, `LEDGER_OUTCOME` called a committed transaction `not_committed`

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** The operator moved aside only the two directories that `restore` named. The hash index of the pruned node stayed, and lacked the older transactions.
- **Cause:** `restore` checked only for a ledger and a state.
- **Fix:** It requires an empty data directory, as documented, and lists what it found.
- **Cost:** None known.
- **Test:** `TestRestoreRefusesADirectoryWithDerivedData` in `internal/party/backup/backup_test.go`.
