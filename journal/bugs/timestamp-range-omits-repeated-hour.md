# A TIMESTAMP range omits rows of the repeated daylight saving hour

- **Status:** open
- **Severity:** wrong answer
- **Found by:** an independent model-run test of connectors.
- **Symptom:** In `Europe/Stockholm`, `BETWEEN '2026-10-25 02:00:00' AND '2026-10-25 02:59:59'` returns only one of two rows that both display as 02:30. MySQL 8.4 returns both if the column has no index.
- **Cause:** Probably that a bound is converted to one instant, that of its first occurrence.
- **Fix:** Not attempted, for lack of time. Next: compare local times, and widen the key range to both occurrences.
- **Cost:** None.
- **Test:** `TestTimestampRangeCoversTheRepeatedHour` in `internal/sql/engine/repeated_hour_test.go` is expected to fail.
