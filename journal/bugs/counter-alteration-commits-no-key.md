# `ALTER TABLE` with only `AUTO_INCREMENT = n` does not commit its idempotency key

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the last fixes.
- **Symptom:** The statement succeeds, but `LEDGER_OUTCOME` is `not_committed`. After a `TRUNCATE`, its repetition raises the new counter. It is no vote either, so a party without `INSERT` gets 1142. f416a5f has this too.
- **Cause:** The option alone produces no schema command, only a reservation without the key.
- **Fix:** In format version 3 it is a schema command, as it is beside another change.
- **Cost:** The statement needs the right to alter the table, conflicts with open transactions on it, and is refused while the table has a job.
- **Test:** `TestAlterationOfOnlyTheCounterCommitsItsKey` in `internal/sql/engine/repetition_counter_test.go`.
