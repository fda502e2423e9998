# Key and index proofs reveal keys that a table lost under its former name

- **Status:** open
- **Severity:** security
- **Found by:** an independent model-run test of recent corrections.
- **Symptom:** A row is deleted and its table is renamed. A token for only the new name gets the row's primary key and indexed values from `prove`, inside or near the requested range. The previous release does the same.
- **Cause:** The [check of versions](proof-reveals-values-of-former-name.md) accepts every tombstone, although it has its key, and nothing checks the entries in the key index's range proof.
- **Fix:** None yet, and none was attempted. Refusing tombstones alone is no fix, because a range proof has whole hashed blocks of the key index, with keys outside the range. Next: refuse a proof if any entry of its blocks was lost before the table had a covered name. Until then, copy the rows to a new table instead of renaming a table whose deleted keys are confidential.
- **Cost:** None so far. That refusal would also reject proofs of unaffected rows in the same block.
- **Test:** `TestProofsRevealNoKeyLostUnderFormerName` in `test/console/former_name_test.go`, marked as expected to fail.
