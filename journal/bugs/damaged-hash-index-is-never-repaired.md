# A damaged index of transaction hashes was never repaired

- **Status:** fixed
- **Severity:** crash
- **Found by:** an independent model-run test of storage.
- **Symptom:** One flipped bit made `LEDGER_OUTCOME` of any hash fail without an alarm, or kept the node from starting.
- **Cause:** Nothing handled this index's checksum errors.
- **Fix:** The node raises `corrupt_state` and rebuilds the index from its ledger.
- **Cost:** A hash cannot be settled until the rebuild has reached it.
- **Test:** `TestDamagedIndexIsReportedAndRebuilt` in `internal/storage/hashindex/indexer_test.go`.
