# `FOR SHARE` locked too few or too many rows

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** a model's comparison of row locks with MySQL 8.4.
- **Symptom:** `NOWAIT` returned a row that had been read `FOR SHARE` in a `READ ONLY` transaction or at the end of a `UNION`. Unreleased code also refused rows because of `FOR SHARE` in a view's definition, and those of a subquery in a view that was read `FOR SHARE`.
- **Cause:** Read-only transactions took locks only with `NOWAIT` or `SKIP LOCKED`. The binder ignored the clause of a set operation, and passed a view's on to its subqueries.
- **Fix:** A `READ ONLY` transaction takes its locks without waiting, also for `FOR UPDATE`, which MySQL refuses there. The other three cases follow MySQL.
- **Cost:** Such a scan is not parallel until the transaction has 4,096 locks.
- **Test:** `TestReadOnlyTransactionLocksRows` and `TestSharedLockAppliesToItsQueryBlock` in `test/replica/source_locks_test.go`.
