# A node with base runs exited at its start while the archive was down

- **Status:** fixed
- **Severity:** crash
- **Found by:** an independent model-run test that restarted a replica node during an outage of its archive.
- **Symptom:** The node exited with "load system table tables: the archive is unavailable", at every start until the archive returned. The other parties' verifiers had merged and deleted the runs that it asked them for.
- **Cause:** The rows of the system tables stayed local, but their index entries moved into base runs. By reading, a running replica node could exit in the same way when it read its siblings' marks,
  and one whose runs were deleted would have exited at every start instead of rebuilding its state.
- **Fix:** Before a node switches to a run in a remote archive, it copies the pages with the current entries of those tables into a local file.
- **Cost:** One more file per run, which is also held in memory, and about one request per system table for each run.
- **Test:** `TestStoreWithBaseRunsOpensWhileTheArchiveIsDown` in `internal/storage/state/base_runs_test.go`, and `TestNodesWithBaseRunsStartWhileTheArchiveIsDown` in `test/retention/base_runs_test.go`.
