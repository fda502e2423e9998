# Verifiers that have all lost the same sealed versions wait for each other

- **Status:** open
- **Severity:** hang
- **Found by:** an independent model-run test of the archive and of damaged disks.
- **Symptom:** Each raises `corrupt_state` and keeps logging "repair failed, retrying", although its ledger is intact. Reads of those versions fail, and a new index on their table stops countersigning.
- **Cause:** A peer's refusal is only text, so a verifier cannot tell a peer that lags from one that has lost the data.
- **Fix:** None. The [rebuild of a network's only verifier](read-repairs-part-of-lost-object.md) cannot be extended to every refusal: a lagging or dishonest party could then cause one. Stop one verifier, move its `DATA_DIR/state` aside and start it. It replays the ledger, and the others repair themselves from it.
- **Cost:** None.
- **Test:** `TestLostObjectThatNoPeerHasNeedsARebuild` in `internal/party/statesync/lost_archive_test.go`, whose second half is expected to fail.
