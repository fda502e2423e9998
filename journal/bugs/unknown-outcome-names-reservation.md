# Error 1180 named an internal transaction, whose receipt confirmed an INSERT that was never submitted

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of the core under faults.
- **Symptom:** The log was unavailable while an INSERT reserved `AUTO_INCREMENT` values. `LEDGER_OUTCOME` of the hash in its error returned a committed receipt, but there was no row.
- **Cause:** The reservation's error reached the client unchanged. So did that of a named lock's transaction.
- **Fix:** `clienterror.ConvertInternalFailure` turns the unknown outcome of an internal transaction into error 1290, and removes the position from its abort.
- **Cost:** None known.
- **Test:** `TestUnknownReservationIsNotReportedAsTheInsertsOutcome` in `test/replica/failover_test.go`. Both original reproductions pass.
