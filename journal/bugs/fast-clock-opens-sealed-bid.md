# A sealed bid could be opened before its deadline

- **Status:** fixed
- **Severity:** leaked data
- **Found by:** an independent model-run test of confidential columns.
- **Symptom:** A bidder whose clock was ahead of the log's got error 1142 for opening its bid, but the buyer could unwrap the key from the aborted transaction while rivals could still bid. A client that retries until the deadline met that interval every time.
- **Cause:** The origin predicted the outcome by its own clock. The guide also left `tenders` undefined, so its buyer could move the deadline.
- **Fix:** A rule on `LEDGER_TIME()` must also hold at the timestamp of an applied batch. If only the clock satisfies it, the origin requests batches for up to 4 s, which costs one more round trip on an idle ledger. The guide's tenders cannot change.
- **Test:** `TestFastClockDoesNotOpenABidBeforeTheDeadline` in `internal/sql/confidential_keys_test.go`, and `TestBuyerCannotReopenATender` and `TestOriginAdvancesTheTimeOfAnIdleLedger` in `test/confidential/flows_test.go`.
