# `GET_LOCK` in a `FOR UPDATE` query ran three times

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of transactions.
- **Symptom:** `RELEASE_LOCK` left the lock held.
- **Cause:** Listing the rows to lock ran the query's side effects.
- **Fix:** The listing runs none.
- **Cost:** A locking query whose row selection needs a side effect is refused.
- **Test:** The cases in `internal/sql/testdata/contention.txt`. The original reproduction passes.
