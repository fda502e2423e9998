# The importer failed with a named time zone in its DSN

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of connectors.
- **Symptom:** With `time_zone` set to `Europe/Oslo`, `UTC` or `SYSTEM`, every import ended with a parse error.
- **Cause:** The importer parsed the variable as an offset. Its conversion of times with an offset also assumed a zone without transitions.
- **Fix:** It uses the server's zone loader and conversions. A `TIMESTAMP` that the server would store as another instant is refused: a skipped local time, or an offset that denotes the second occurrence of a repeated one.
- **Cost:** Files with such offsets need a DSN without a named zone.
- **Test:** `TestNamedTimeZoneInDSN` and `TestTimestampAtZoneTransitionIsRefused` in `internal/tool/importer/datetime_test.go`. The report had no script.
