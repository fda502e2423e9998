# Spilled confidential values became NULL

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of spilling on a table with confidential columns.
- **Symptom:** A common table that exceeded the statement's memory returned NULL for each confidential column and the columns after it. A sort, grouping, window or join failed with error 1105, `malformed encoding`.
- **Cause:** Operators buffer such a value sealed, and the encoding of values that spilling reused has no such kind. The common table's scan ignored the decoder's error.
- **Fix:** Spilled rows have a tag for sealed values, and every reader checks its decoder.
- **Cost:** A comparison per spilled value.
- **Test:** `TestConfidentialValuesSpillWithoutBeingDecrypted` in `internal/sql/execute/spill_test.go`.
