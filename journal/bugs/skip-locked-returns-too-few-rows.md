# `SKIP LOCKED` returned too few rows after a concurrent write

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** a model-run measurement of a queue whose workers mix `FOR UPDATE` and `SKIP LOCKED`.
- **Symptom:** A query with `LIMIT 1` returned no row, although over 1,000 were free.
- **Cause:** The snapshot advances after the wait for the log leader. A claimed row that no longer matched the condition was omitted and not replaced.
- **Fix:** If the snapshot has advanced, the query counts the claimed rows that still match, and claims others for the rest, in up to 64 attempts.
- **Cost:** One more run of the query, which ends at the last claimed row unless it sorts, and a round trip per replacement.
- **Test:** `TestSkipLockedReplacesARowThatLeftTheResultDuringItsWait` in `internal/sql/engine/retry_test.go`.
