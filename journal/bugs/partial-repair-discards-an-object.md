# A partial repair made a short loss of an archive object permanent

- **Status:** fixed
- **Severity:** refusal
- **Found by:** a review of the [fix for returned objects](returned-object-stays-withheld.md), confirmed by a test of the store.
- **Symptom:** After the object had returned, reads of its versions failed with "expected checksum 00000000" until a peer supplied them or the state was rebuilt.
- **Cause:** The repair of one group replaced the whole missing object with a local file of zeros, also if the peer had no other group. A replica node has only the groups whose rows are all live.
- **Fix:** The repair first fetches every group that it would replace with zeros, and otherwise tries the next peer.
- **Cost:** The repair fetches a lost object's records twice. One peer must have all of them.
- **Test:** `TestPartialRepairKeepsAnObjectThatCanReturn` in `internal/party/statesync/lost_archive_test.go`.
