# A DATE column stored 23:59:59.6 as the same day

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the SQL fixes.
- **Symptom:** MySQL stores the next day.
- **Cause:** MySQL rounds to a second before it drops the time, except in `CAST`.
- **Fix:** Assignments round at the origin, and `ALTER TABLE` does from format version 3.
- **Cost:** Assigning a column with fractional seconds to a DATE is not deferred.
- **Test:** `internal/sql/testdata/date_rounding.txt` and `TestConversionToDateRoundsFromVersion3` in `internal/format/catalog/conversion_test.go`.
