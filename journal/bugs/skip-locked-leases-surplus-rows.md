# A repeated `SKIP LOCKED` leased rows that it did not return

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of row locks.
- **Symptom:** After a transaction repeated `LIMIT 2 FOR UPDATE SKIP LOCKED`, other nodes skipped free rows until it ended.
- **Cause:** The lease request did not subtract all rows that the transaction already held. A row that another transaction of the node locked during the request also kept its lease.
- **Fix:** A request asks for exactly the missing rows. It is released and repeated if a granted row was locked meanwhile.
- **Cost:** A further round trip in that case, and where the transaction's own rows alternate with other nodes' locks.
- **Test:** `TestClaimLeasesOnlyTheRowsThatItReturns` and `TestClaimReplacesARowThatWasLockedDuringItsRequest` in `internal/party/contention/claim_test.go`. The original reproduction passes.
