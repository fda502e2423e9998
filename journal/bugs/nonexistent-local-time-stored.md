# A TIMESTAMP in the skipped hour was stored as another time

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of SQL results.
- **Symptom:** 02:30 on the first day of daylight saving time became 03:00.
- **Cause:** Assignments used the conversion of queries, which maps a skipped time to the transition.
- **Fix:** The assignment fails with error 1292, as in MySQL.
- **Cost:** None known.
- **Test:** `TestTimestampAssignmentAroundDaylightSavingTransitions` in `internal/sql/scalar/time_zone_test.go`. The original reproduction passes.
