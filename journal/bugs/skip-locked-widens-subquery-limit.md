# `SKIP LOCKED` raised the `LIMIT` of every subquery

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the SQL fixes.
- **Symptom:** A query with a `LIMIT` in a subquery omitted unlocked rows, or gave error 1242.
- **Cause:** The search for candidate rows raised every `LIMIT` and ignored every `OFFSET` of the statement.
- **Fix:** It changes only those outside subqueries.
- **Cost:** None.
- **Test:** `internal/sql/testdata/skip_locked_limits.txt`.
