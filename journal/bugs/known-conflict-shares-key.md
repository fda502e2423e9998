# A transaction that had already lost a conflict was submitted with its keys

- **Status:** fixed
- **Severity:** leaked data
- **Found by:** an independent model-run test of confidential columns.
- **Symptom:** An update that added a bank to a deal failed with 1213 because the deal had been canceled. The bank could read the terms from the aborted transaction.
- **Cause:** The origin submits a known abort so that it has a receipt.
- **Fix:** It does not if the body gives a key to another party. That abort has no receipt.
- **Test:** `TestKnownConflictGivesNoKeyToTheNewReader` in `internal/sql/confidential_keys_test.go`.
