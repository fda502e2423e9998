# A reader set had the same key on two branches with different members

- **Status:** fixed
- **Severity:** leaked data
- **Found by:** an independent model-run test of confidential columns.
- **Symptom:** Whoever held a party ID and key number on an abandoned branch, by an admission or an imposed key, could read what was later written for the party that had those numbers after the recovery.
- **Cause:** The set key derived from the creator's private key and the members' numbers alone.
- **Fix:** The members' public keys are the derivation's salt.
- **Test:** `TestSetKeyOfAnAbandonedBranchOpensNothingOnAnother` in `internal/txn/keyring/dishonest_test.go`.
