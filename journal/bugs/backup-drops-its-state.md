# Extending a backup discarded its state and still reported it

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of operations.
- **Symptom:** After an extension from a node without a quorum statement, the backup covered the state up to height 0.
- **Cause:** The node's manifest always replaced the stored one, and the summary described the stores instead of the manifest.
- **Fix:** The later checkpoint and the later statement are kept, and the summary comes from the manifest.
- **Cost:** None known.
- **Test:** `TestExtensionFromALaggingNodeKeepsTheBackup` in `internal/party/backup/backup_test.go`.
