# A read repaired only 32 versions of a lost archive object

- **Status:** fixed
- **Severity:** refusal
- **Found by:** an independent model-run test of the archive and of damaged disks.
- **Symptom:** A past query failed with error 1290 about 50 times, until the scrub reached the object.
- **Cause:** The repair ended with the reported group.
- **Fix:** The repair continues while the next sealed group is damaged. [A loss at every verifier](all-verifiers-lose-an-object.md) was a separate bug.
- **Cost:** None known.
- **Test:** `TestOneFailedReadRepairsAllOfALostObject` in `internal/party/statesync/lost_archive_test.go`.
