# `BATCH LIMIT` has no single height for `AS OF` and `LEDGER_HEIGHT()`

- **Status:** fixed
- **Severity:** wrong answers
- **Found by:** an independent model-run check of clients' requests against the promises.
- **Symptom:** `BATCH LIMIT 2 DELETE ... WHERE expiry_height <= LEDGER_HEIGHT()` succeeded and deleted none of the matching rows. During concurrent commits, `INSERT ... SELECT ... AS OF` the current time copied rows of different heights. Release f416a5f has both.
- **Cause:** The query for the keys runs outside the session's transaction, so its `LEDGER_HEIGHT()` was 0. Each transaction resolved the time of `AS OF` against its own snapshot.
- **Fix:** The session keeps the height of the query for the keys until the statement ends, and both use it.
- **Cost:** None.
- **Test:** `TestBatchUsesItsInitialLedgerHeight` and `TestBatchAsOfReadsOneHeight` in `internal/sql/engine/batch_test.go`.
