# The feed answered 503 for the cursor of a longer, abandoned branch

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of earlier tests' open leads.
- **Symptom:** A consumer kept retrying instead of learning that its events were abandoned.
- **Cause:** A cursor has no epoch, and any height above the ledger counted as lag.
- **Fix:** After a recovery, a node that is not stale waits 2 s, by when it has every batch saved before the request, and then answers 400.
- **Cost:** Such a request takes 2 s.
- **Test:** `TestRecoveryFromAShorterLedgerAbandonsReceiptsCursorsAndKeys` in `test/membership/recovery_test.go`. The original reproduction passes.
