# ROLLBACK cleared the idempotency key after a failed read in a multi-statement text

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the transaction fixes.
- **Symptom:** `BEGIN; SELECT ... NOWAIT; UPDATE ...; COMMIT` got error 3572, and `ROLLBACK` cleared the key. The retry committed without it, so a repetition applied twice. A refused `CHECKSUM TABLE` did the same. No release had this bug.
- **Cause:** The fix for [unclassified failures](unclassified-failure-keeps-key.md) suspended the key because of statements that never ran, and its list of reads was incomplete.
- **Fix:** A failed statement counts as if it had been sent alone, unless its whole text is refused. `CHECKSUM`, `CHECK` and similar statements count as reads.
- **Cost:** None.
- **Test:** `TestStatementsAfterAFailedReadDoNotAffectTheKey` and `TestFailedMaintenanceOrSessionStatementKeepsTheKey` in `internal/sql/engine/refusal_test.go`.
