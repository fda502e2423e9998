# A node withheld history after its missing archive objects had returned

- **Status:** fixed
- **Severity:** refusal
- **Found by:** an independent model-run test of the archive and of damaged disks.
- **Symptom:** After the store answered `NoSuchKey` for 5 s, backups and past reads failed until a restart.
- **Cause:** Only a repair ended the withholding of a batch or of a group of versions that had failed a scrub. A batch that passed the second check got no repair, and the repair of the state never read the archive again.
- **Fix:** A successful check releases the batch. The scrub does not withhold versions for a damaged object, because the archive authenticates every read. Their repair ends once the frame that failed is readable, and that does not count toward a rebuild. A first attempt read the version again instead, which always failed after a scrub, because the group was withheld.
- **Cost:** One more read of the archive per repair attempt.
- **Test:** `TestBatchIsServedAgainAfterItsObjectReturns` in `internal/storage/ledger/pack_test.go`, and `TestRepairEndsWhenALostObjectReturns`, `TestScrubContinuesWhenLostObjectsReturn` and `TestObjectsThatReturnOneAtATimeStartNoRebuild` in `internal/party/statesync/lost_archive_test.go`.
