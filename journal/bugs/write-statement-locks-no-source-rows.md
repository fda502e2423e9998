# `FOR UPDATE` and `FOR SHARE` inside a write statement locked nothing

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the fixes of row locks.
- **Symptom:** After `INSERT ... SELECT ... FOR UPDATE`, or such a subquery in an `UPDATE`, another transaction's `NOWAIT` returned the source row. Serializability was unaffected. Release f416a5f has this too.
- **Cause:** Only queries called `lockSelectedRows`.
- **Fix:** Scans and deferred lookups lock these rows as they read them. Only `NOWAIT` and `SKIP LOCKED` respect the locks, as for written rows, so competing writers still get error 1213 instead of waiting. `FOR SHARE` in a query now uses the same mechanism instead of a second run.
- **Cost:** Such a scan is not parallel until the transaction has locked 4,096 source rows, which is their [limit](claims-ignore-rows-beyond-lock-limit.md).
- **Test:** `TestWriteStatementLocksTheRowsThatItSelectsForUpdate` in `test/replica/source_locks_test.go`. The original reproduction passes.
