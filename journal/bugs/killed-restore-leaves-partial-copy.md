# A killed `restore` left its partial copy on the disk forever

- **Status:** fixed
- **Severity:** other promise
- **Found by:** a model-run test's lead, reproduced by a developer.
- **Symptom:** A node started correctly from such a directory, as an empty one, but never freed the partial copy. After a kill just before the final renames, a repetition was refused because of the file `default-retention`.
- **Cause:** Only `restore` knew its staging directory, and it took its own marker for a node's data.
- **Fix:** A starting node deletes the staging directory, and `restore` accepts the marker. After a kill between the two renames, the node starts from the verified ledger and replays it.
- **Cost:** One directory sync at each start of a party node.
- **Test:** `TestKilledRestoreLeavesUsableDataDirectory` in `internal/party/backup/backup_test.go`.
