# A write statement locked rows to which no locking clause applied

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the fixes of row locks.
- **Symptom:** `NOWAIT` gave error 3572 for a row that a write had read without a clause, if another of its lookups in that table had one, or through a view with `FOR UPDATE` in its definition.
- **Cause:** The unreleased [fix for source rows](write-statement-locks-no-source-rows.md) identified a deferred lookup by table and index only. The binder ignored only `FOR SHARE` in a view's definition.
- **Fix:** Each lookup uses its own clause, and the binder ignores both clauses in a view's definition.
- **Cost:** None.
- **Test:** `TestWriteStatementLocksNoSourceRowsWithoutALockingClause` in `test/replica/source_locks_test.go`.
