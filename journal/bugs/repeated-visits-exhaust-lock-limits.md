# Repeated visits of a row counted towards the lock limits

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the fixes of row locks.
- **Symptom:** `items LEFT JOIN jobs ... FOR UPDATE OF jobs` with 5,000 items left the last of 10 jobs unlocked. With `NOWAIT`, 100 items and one job, it gave error 1235, unlike release f416a5f. At the limit of 4,096 locks, 256 updates of one row left the next written row unlocked.
- **Cause:** `findLockedRows` and `ExcludeClaimsOfWrite` counted calls instead of rows.
- **Fix:** Both count distinct rows. A row's lock covers the columns of all its visits.
- **Cost:** The run that lists the rows of such a join no longer stops after 4,096 visits, and the query now waits if they are at most 64.
- **Test:** `TestRepeatedVisitsOfARowCountAsOneLock` in `test/replica`, and `TestLocksEscalateToTheTableBeyondMaxRowLocks` in `internal/party/contention`.
