# CURRENT_TIMESTAMP was an hour early when daylight saving time ended

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of SQL results.
- **Symptom:** During the repeated hour, a TIMESTAMP default stored the first occurrence of the local time.
- **Cause:** The instant was converted to local time and back. A literal with an offset took the same path.
- **Fix:** Both convert directly to TIMESTAMP. That includes an explicit NOW(), where MySQL is an hour early, so that `created <= NOW()` holds for a
  new row.
- **Cost:** None known.
- **Test:** `TestTimestampAssignmentAroundDaylightSavingTransitions` and `TestNowEqualsTheCurrentTimestampInTheRepeatedHour` in
  `internal/sql/scalar/time_zone_test.go`. The original reproduction passes, but proves nothing: it moves the transition through `ZONEINFO`, which
  nodes ignore.
