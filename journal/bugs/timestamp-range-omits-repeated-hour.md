# A TIMESTAMP range omitted rows of the repeated daylight saving hour

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of connectors.
- **Symptom:** In `Europe/Stockholm`, `BETWEEN '2026-10-25 02:00:00' AND '2026-10-25 02:59:59'` returned only one of two rows that both display as 02:30. In spring, the skipped 02:30 matched the row of 03:00.
- **Cause:** A constant local time was converted to one instant.
- **Fix:** In a zone with transitions, the binder expands the comparison into bounds on both occurrences and the transition between them. The results are those of MySQL 8.4 without an index. A literal with an offset and `NOW()` remain one instant.
- **Cost:** In such a zone, an equality looks up two keys, so it no longer fixes the column for `ORDER BY` or a deferred lookup, and `<=>` may use no index. UTC and fixed offsets keep their plans.
- **Test:** `TestTimestampRangeCoversTheRepeatedHour` and `TestSkippedTimeLiesBetweenTwoTimestamps` in `internal/sql/engine/repeated_hour_test.go`.
