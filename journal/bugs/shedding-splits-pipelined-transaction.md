# Shedding committed half of a pipelined transaction

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test, before any release had shedding.
- **Symptom:** A client sent `BEGIN`, two inserts and `COMMIT` or `ROLLBACK` without waiting for the replies. An overloaded node refused the first insert, and committed the second.
- **Cause:** The node left the refusal of a pipelined `BEGIN` to the next statement. That refusal ended the transaction, so the remaining commands ran in autocommit mode.
- **Fix:** A statement with buffered input behind it is admitted.
- **Cost:** Pipelined transactions are not shed.
- **Test:** `TestSheddingSplitsNoPipelinedTransaction` in `internal/sql/engine/admission_test.go`.
