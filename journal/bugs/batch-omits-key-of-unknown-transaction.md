# `BATCH LIMIT` did not say where to continue after an unknown outcome

- **Status:** fixed
- **Severity:** other promise
- **Found by:** a lead of an independent model-run test of transactions.
- **Symptom:** Error 1180 named the last key before the transaction in doubt. If that transaction had committed, continuing there applied its rows twice.
- **Cause:** The message had only the confirmed progress.
- **Fix:** It also names the last key, or for a dump's `INSERT` the last row, of the transaction in doubt.
- **Cost:** None known.
- **Test:** `TestBatchNamesTheLastKeyOfATransactionWithAnUnknownOutcome` in `internal/sql/engine/batch_test.go`.
