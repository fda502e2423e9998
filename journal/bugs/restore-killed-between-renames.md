# A restore that was killed between its two renames could not be repeated

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of recent corrections.
- **Symptom:** The repetition exited with 2, because `data_dir` held `ledger`.
- **Cause:** The ledger is moved into `data_dir` before the state, and the check for an empty directory did not recognize it as the restore's own.
- **Fix:** If the staging directory holds the state but no ledger, and `data_dir` a ledger but no state, the repetition first moves the ledger back.
- **Cost:** None known. A restore that is killed after both renames is complete, and its repetition is refused.
- **Test:** `TestRestoreKilledBetweenRenamesCanBeRepeated` in `internal/party/backup/backup_test.go`.
