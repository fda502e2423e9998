# An identical repetition got error 1440 before format version 3

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the fixes to transactions.
- **Symptom:** Skipped, failed, undone, time-dependent and random inserts were refused, and `LOAD DATA` lost its ID. A fault test hit the error after a table swap. No release has the bug.
- **Cause:** The comparison used the current tables, and took every difference for another request.
- **Fix:** An autocommit statement is tried on the snapshot of the commit. A second trial run finds the columns that vary. An unmatched statement is accepted if `ROLLBACK TO` undoes it.
- **Final fix:** The [trial runs were removed](../idempotency-without-trial-runs.md). Every write under such a key gets error 1180 with the position of the commit.
- **Cost:** A second trial run, not measured. `LAST_INSERT_ID(expression)` gets error 1180 if its value varies between attempts, and an undone statement has the count of its trial run.
- **Test:** `TestRepetitionOfSkippedFailedAndVolatileInserts` and `TestRepetitionSucceedsAfterItsTableIsReplaced` in `internal/sql/engine/repetition_test.go`. The original reproduction passes.
