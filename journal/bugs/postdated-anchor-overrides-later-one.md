# The anchor of a fast clock replaced a later one

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of trust anchors.
- **Symptom:** An operator chose a recovery on a machine whose clock was a day ahead, and then returned to the old ledger on another machine. A day later all the party's nodes rolled back to the unused recovery and refused writes.
- **Cause:** Siblings refused an `issued_at` more than an hour ahead, so the second anchor was not raised above the first. The first became acceptable once its time had come.
- **Fix:** `issued_at` is only an order. Siblings refuse only values that approach an overflow. `current_at`, which starts a trust period, keeps its bound.
- **Cost:** None. A node that has not received the first anchor still cannot order its own after it.
- **Test:** `TestAnchorOfAFastClockDoesNotOutrankLaterOnes` in `test/simulation/trust_scenarios_test.go`.
