# A verifier whose archive was unavailable exited during a recovery

- **Status:** fixed
- **Severity:** crash
- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** It exited again at each restart.
- **Cause:** The rollback copies every surviving height, sealed ones included, and a failed read was fatal.
- **Fix:** The verifier rebuilds its state instead. If the abandoned batches themselves are archived, it waits for the archive.
- **Cost:** The rebuild takes history from peers; not measured.
- **Test:** `TestRollbackWithoutTheArchiveAsksForARebuild` in `internal/party/statesync/rollback_test.go`. The original reproduction passes.
