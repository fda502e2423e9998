# A receipt of an abandoned branch got the verdict `pending`

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of backup, upgrade, membership and recovery.
- **Symptom:** Until the new epoch reached its height, operators could not tell that the transaction needed resubmission.
- **Cause:** The verifier compared the heights before the epochs.
- **Fix:** It first asks whether a recovery in its ledger replaced the log that signed the receipt.
- **Cost:** None known.
- **Test:** `TestRecoveryFromAShorterLedgerAbandonsReceiptsCursorsAndKeys` in `test/membership/recovery_test.go`. Both original reproductions pass,
  one of them in a copy whose set-up passes `--allow-data-loss`.
