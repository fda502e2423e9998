# `FOR UPDATE` and `FOR SHARE` inside a write statement lock nothing

- **Status:** open
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the fixes of row locks.
- **Symptom:** After `INSERT ... SELECT ... FOR UPDATE`, or such a subquery in an `UPDATE`, another transaction's `NOWAIT` returns the source row. The read is still validated at commit. Release f416a5f has this too.
- **Cause:** By reading, write statements do not call `lockSelectedRows`.
- **Fix:** Not attempted.
- **Cost:** None.
- **Test:** `TestWriteStatementLocksTheRowsThatItSelectsForUpdate` in `test/replica/source_locks_test.go` is expected to fail.
