# An UPDATE that changed nothing succeeded, and then its COMMIT failed with 1142

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the SQL fixes.
- **Symptom:** Under `UPDATE CHECK (NEW.v > OLD.v)`, assigning the present value discarded the whole transaction, without any concurrency.
- **Cause:** Replay applies the check to a deferred update of an unchanged row, and the origin did not predict that.
- **Fix:** In a transaction, the origin does not defer such an update. It reads the row and skips it.
- **Cost:** That read can conflict. In autocommit, the statement itself still gets 1142.
- **Test:** `TestUnchangedRowDoesNotFailUpdateCheckAtCommit` in `internal/sql/check_definition_test.go`.
