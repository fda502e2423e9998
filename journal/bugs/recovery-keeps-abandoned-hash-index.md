# After a crash and a recovery, `LEDGER_OUTCOME` called new commits `not_committed`

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** Up to 19 of 30 acknowledged transactions were not found by their hashes.
- **Cause:** The hash index was synced before the ledger, so a crash left it ahead. A recovery then reused those heights, which the index never read again.
- **Fix:** The ledger is synced first, and an index that is ahead of its ledger is rebuilt.
- **Cost:** One more ledger sync every 10 s.
- **Test:** `TestIndexThatIsAheadOfItsLedgerIsRebuilt` in `internal/storage/hashindex/indexer_test.go`.
