# A node withheld history after its missing archive objects had returned

- **Status:** fixed
- **Severity:** refusal
- **Found by:** an independent model-run test of the archive and of damaged disks.
- **Symptom:** After the store answered `NoSuchKey` for 5 s, backups and past reads failed until a restart.
- **Cause:** Only a repair ended the withholding of a batch, and a batch that passed the second check got none. The repair of the state never read the local copy again.
- **Fix:** A successful check releases the batch. The repair of sealed versions ends once they are readable.
- **Cost:** One more read of the archive per repair attempt.
- **Test:** `TestBatchIsServedAgainAfterItsObjectReturns` in `internal/storage/ledger/pack_test.go`, and `TestRepairEndsWhenALostObjectReturns` in `internal/party/statesync/lost_archive_test.go`.
