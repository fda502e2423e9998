# Continuing `BATCH LIMIT` above the key in its error skipped rows

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the core.
- **Symptom:** A key with a no-break space was printed with an escape that SQL does not have. ENUM keys were printed as text, which has another order, and dates without quotes.
- **Cause:** The message formatted the key for display.
- **Fix:** It prints an SQL literal that compares in the key's order.
- **Cost:** None.
- **Test:** `TestBatchContinuesAboveTheKeyInItsError` in `internal/sql/engine/batch_test.go`.
