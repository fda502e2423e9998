# The source rows of a write exhausted the transaction's lock limit

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the fixes of row locks.
- **Symptom:** After an `UPDATE` of 1,000 rows whose subquery read 4,000 `FOR SHARE`, `SKIP LOCKED` returned 744 of the updated rows. Later queries lost their locks too.
- **Cause:** The unreleased [fix for source rows](write-statement-locks-no-source-rows.md) counted them towards the limit of 4,096 locks, before the written rows.
- **Fix:** Source rows have a separate limit of 4,096.
- **Cost:** One transaction can fill about half of its node's report to the leader instead of a quarter.
- **Test:** `TestSourceRowsOfAWriteHaveASeparateLockLimit` in `test/replica/source_locks_test.go`.
