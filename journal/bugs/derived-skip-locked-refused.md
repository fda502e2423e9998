# An outer `FOR UPDATE` made a derived table's `LIMIT ... SKIP LOCKED` fail

- **Status:** fixed
- **Severity:** false refusal
- **Found by:** an independent model-run test of the SQL fixes.
- **Symptom:** The query gave error 1235. No release has this bug.
- **Cause:** The refusal to skip rows below a derived table's `LIMIT` also applied to that query block's own option.
- **Fix:** The block's own option is exempt, except in a view, where it has no effect.
- **Cost:** None.
- **Test:** `internal/sql/testdata/skip_locked_limits.txt`.
