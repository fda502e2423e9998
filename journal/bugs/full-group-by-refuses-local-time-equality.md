# `ONLY_FULL_GROUP_BY` refused a `TIMESTAMP` column that equals a constant in a zone with transitions

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of SQL.
- **Symptom:** In `Europe/Berlin`, `SELECT ts, COUNT(*) FROM t WHERE ts = '2025-01-01 01:00:00'` gave error 1140, and MySQL 8.4 returns the row. No release has the bug.
- **Cause:** The equality is [expanded to both occurrences](timestamp-range-omits-repeated-hour.md) of the local time, which the check of functional dependencies did not recognize.
- **Fix:** The check treats the expansion as an equality with a constant.
- **Cost:** None.
- **Test:** `TestLocalTimeEqualityDeterminesAGroupedColumn` in `internal/sql/engine/repeated_hour_test.go`.
