# The time zone offset of a binary DATETIME parameter is dropped

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** a model-run review of the protocol against MySQL's source.
- **Symptom:** libmysqlclient 8.4 bound 12:00:00+05:00, and a session in UTC stored 12:00:00 instead of 07:00:00.
- **Cause:** The decoder read 11 of the value's 13 bytes.
- **Fix:** The value becomes the session's local time. If that is ambiguous, it keeps its offset, so that a `TIMESTAMP` stores the right instant.
- **Cost:** None.
- **Test:** `TestDatetimeParameterKeepsItsOffset` in `internal/sql/wire/wire_test.go`, and `TestDatetimeParameterWithOffsetBecomesLocal` in `internal/sql/engine/parameter_test.go`.
