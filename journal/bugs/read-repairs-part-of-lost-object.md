# A read repaired only 32 versions of a lost archive object

- **Status:** fixed
- **Severity:** refusal
- **Found by:** an independent model-run test of the archive and of damaged disks.
- **Symptom:** A past query failed with error 1290 about 50 times, until the scrub reached the object. The only verifier of a network retried the repair forever.
- **Cause:** The repair ended with the reported group. It also waited for a peer if none could ever have the versions.
- **Fix:** The repair continues while the next sealed group is damaged. A network's only verifier rebuilds its state from the ledger if no replica node supplies a sealed record. [A loss at all of several verifiers](all-verifiers-lose-an-object.md) remains open.
- **Cost:** The only verifier also rebuilds if a replica node that still has the versions is down.
- **Test:** `TestOneFailedReadRepairsAllOfALostObject` and `TestLostObjectThatNoPeerHasNeedsARebuild` in `internal/party/statesync/lost_archive_test.go`.
