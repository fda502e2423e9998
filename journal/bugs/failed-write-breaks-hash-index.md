# One failed write broke `LEDGER_OUTCOME` of hashes across restarts

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of storage.
- **Symptom:** After a transient full disk and a restart, lookups gave error 1105.
- **Cause:** `Close` synced the index after the failure, and so stored a partly written run in the manifest.
- **Fix:** An index that has failed is never synced, so it reopens at its last complete state.
- **Cost:** None known.
- **Test:** `TestFailedRunIsNeverSynced` in `internal/storage/hashindex/indexer_test.go`.
