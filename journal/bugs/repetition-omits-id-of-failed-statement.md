# A repetition omitted `LAST_INSERT_ID(expression)` of a failed statement

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run reading of the code.
- **Symptom:** A transaction continued after a failed `INSERT` with `LAST_INSERT_ID(77)`. In its repetition, `LAST_INSERT_ID()` was 0, and a write that used it got error 1440. No release had this.
- **Cause:** The request record held the assigned value only for a statement that succeeded.
- **Fix:** It is recorded and restored for a failed statement too, also from a trial run.
- **Cost:** None.
- **Test:** `TestRepetitionAssignsTheIDOfAFailedStatement` in `internal/sql/engine/repetition_refusal_test.go`.
