# `bench --constraints` fails with error 1452 when a party lags

- **Status:** fixed
- **Severity:** false failure of a check
- **Found by:** an independent model-run test of the documented commands, with 40 parties.
- **Symptom:** `add_shipment_event` found no parent row, and the run ended with a failed check.
- **Cause:** All clients share one pool of new shipment IDs, so a party could use another's shipment before it had applied that commit. Adding 200 ms between one party and the log reproduces it.
- **Fix:** The operation draws another row if the missing shipment is another party's. A missing shipment of the client's own party still fails the run, because that would break read-your-writes.
- **Cost:** None.
- **Test:** `TestBenchToleratesAShipmentThatHasNotReachedAnotherParty` in `test/mainjob/bench_test.go`.
