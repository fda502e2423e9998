# SET_IMPORT_PROGRESS panicked in a read-only transaction

- **Status:** fixed
- **Severity:** crash
- **Found by:** an independent model-run test.
- **Symptom:** The node logged a panic and closed that connection.
- **Cause:** The function writes from a `SELECT`, which skips the check of write statements, and a read-only transaction has no write buffers.
- **Fix:** `SwapValue` refuses it with error 1792.
- **Cost:** None known.
- **Test:** `TestReadOnlyTransactionCannotSetProgress`.
