# A row that was locked and then updated counted twice towards the lock limit

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the fixes of row locks.
- **Symptom:** After `FOR SHARE` of 2,100 rows or `FOR UPDATE` of 3,900, and an `UPDATE` of those and 100 more, `SKIP LOCKED` returned the 100.
- **Cause:** An upgrade of a shared or bulk lock adds a second lock, and the unreleased [limit of 4,096](claims-ignore-rows-beyond-lock-limit.md) counted locks.
- **Fix:** The limit counts only a transaction's first lock of each row.
- **Cost:** A transaction can hold several locks for each of its 4,096 rows.
- **Test:** `TestLocksEscalateToTheTableBeyondMaxRowLocks` in `internal/party/contention`.
