# `LEDGER_RECEIPT` kept returning signatures of retired keys

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of auditing.
- **Symptom:** The checker asked for a new proof, but the node returned the same one.
- **Cause:** A countersigned receipt stayed in the cache until another height took its slot.
- **Fix:** A newer statement replaces the cached one.
- **Cost:** A batch's receipts are rebuilt at most once per statement while they are requested; not measured.
- **Test:** `TestRequestedReceiptHasNewestStatement` in `test/audit/audit_test.go`. The original reproduction passes.
