# A rebuilt log node never sealed its history by default

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of earlier tests' open leads.
- **Symptom:** Its data directory had no `default-retention` file.
- **Cause:** A node writes that file only if it finds no ledger, and `log rebuild` creates the ledger first.
- **Fix:** `log rebuild` writes the file.
- **Cost:** A log node that the previous release rebuilt needs `storage.history_retention`.
- **Test:** `TestSecondRecoveryFormsALogFromDifferentApprovals` in `test/membership/recovery_test.go`. The original reproduction passes.
