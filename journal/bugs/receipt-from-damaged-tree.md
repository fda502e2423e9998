# `LEDGER_RECEIPT` returned an invalid receipt from a damaged tree

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of storage.
- **Symptom:** The receipt came without an error and failed verification.
- **Cause:** The builder did not check its paths.
- **Fix:** It checks the log paths against the checkpoint and the statement, and the result path against the statement.
- **Cost:** Up to three path checks per batch with receipts.
- **Test:** `TestNoReceiptIsBuiltFromADamagedTree` in `proof/receipt_test.go`.
