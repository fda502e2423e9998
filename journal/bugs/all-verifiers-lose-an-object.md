# Verifiers that have all lost the same sealed versions wait for each other

- **Status:** open
- **Severity:** hang
- **Found by:** an independent model-run test of the archive and of damaged disks.
- **Symptom:** Each raises `corrupt_state` and keeps logging "repair failed, retrying", although its ledger is intact. Reads of those versions fail, and a new index on their table stops countersigning. The loss of two adjacent objects, one at each of two verifiers, has the same effect, because a group of 32 versions can span both. By reading, the retries also hold up the node's scrub and its other repairs.
- **Cause:** A peer's refusal is only text, so a verifier cannot tell a peer that lags from one that has lost the data.
- **Fix:** None. A rebuild after every refusal would let a lagging or dishonest party cause one. An attempt rebuilt only a network's single verifier, and was undone: while the objects of its ledger were missing too, that verifier no longer became ready. Stop one verifier, move its `DATA_DIR/state` aside and start it. It replays the ledger, and the others repair themselves from it.
- **Cost:** None.
- **Test:** `TestLostObjectThatNoPeerHasNeedsARebuild` in `internal/party/statesync/lost_archive_test.go` is expected to fail.
