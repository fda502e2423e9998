# Verifiers that have all lost the same sealed versions wait for each other

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of the archive and of damaged disks.
- **Symptom:** Each raises `corrupt_state` and keeps logging "repair failed, retrying", although its ledger is intact. Reads of those versions fail, and a new index on their table stops countersigning. The loss of two adjacent objects, one at each of two verifiers, has the same effect, because a group of 32 versions can span both. By reading, the retries also hold up the node's scrub and its other repairs.
- **Cause:** A peer's refusal is only text, so a verifier cannot tell a peer that lags from one that has lost the data.
- **Fix:** A refusal has a reason. A verifier rebuilds its state once every other verifier has answered *lost* for ten minutes, plus a minute per verifier before it. While it rebuilds it answers *not yet*, so the others wait and then repair themselves from it. A lagging party causes no rebuild. A network's single verifier still waits for the object: an earlier attempt rebuilt it, and it no longer became ready while the objects of its ledger were missing too.
- **Cost:** The rebuild replays from the first lost version, which takes hours at 2 billion rows.
- **Test:** `TestLostObjectThatNoPeerHasNeedsARebuild` in `internal/party/statesync/lost_archive_test.go`.
