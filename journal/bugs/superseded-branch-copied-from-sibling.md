# A node copied a superseded branch back from a sibling

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After a superseding recovery a node rolled back, became ready on the superseded branch again, and acknowledged writes that its next restart abandoned.
- **Cause:** The relay compared only epoch numbers, which competing recoveries share. It accepted the batches of a sibling that had not yet restarted, and their membership led the node back to the superseded log.
- **Fix:** The relay refuses batches under a checkpoint whose history has a change that the stored recovery supersedes.
- **Cost:** One lock per received group of batches.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism.
- **Test:** `TestSecondQuorumStopsTheFirstBranchUntilItsPartyLeaves` in `test/membership/competing_branches_test.go`.
