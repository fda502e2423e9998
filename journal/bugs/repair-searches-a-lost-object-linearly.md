# The repair of a lost archive object took two requests per group before it began

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test, which examined a failure of `TestVerifierKeepsHistoryInS3AndRepairsIt` on a loaded machine.
- **Symptom:** A verifier raised `corrupt_state` for version 12,201 of a table, and logged neither a repair nor a failure for a minute. Its replica nodes' reads of that history failed meanwhile.
- **Cause:** A repair starts after an intact record, and searched backward for one in steps of 32 versions, for each peer anew. Each step requested the missing object and the archive's marker: up to about 2,300 requests there, with two pruned siblings before a useful peer.
- **Fix:** An exponential and then a binary search.
- **Cost:** None.
- **Test:** `TestRepairOfALostArchiveTakesFewRequestsForMissingObjects` in `internal/storage/state/seal_test.go`.
