# Key and index proofs reveal keys that a table lost under its former name

- **Status:** fixed
- **Severity:** security
- **Found by:** an independent model-run test of recent corrections.
- **Symptom:** A row is deleted and its table is renamed. A token for only the new name gets the row's primary key and indexed values from `prove`, inside or near the requested range. The previous release does the same.
- **Cause:** The [check of versions](proof-reveals-values-of-former-name.md) accepts every tombstone, although it has its key, and nothing checks the entries in the key index's range proof.
- **Fix:** Each tombstone, and each entry in the blocks of a range proof, must belong to a row that had it when the table first got a covered name, or in one of its next 64 versions. Otherwise the request gets status 403 with the former name. That also covers exports and the change list of an absent key. A lost key and its absent neighbors get the same error.
- **Cost:** Blocks are hashed as a whole, so a range or an absence near a lost entry is refused too, and so is every export of a table with a lost key. They need a token that also covers the former name. Proofs of an existing row by its primary key are unaffected.
- **Test:** `TestProofsRevealNoKeyLostUnderFormerName` in `test/console/former_name_test.go`.
