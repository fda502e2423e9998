# `ALTER TABLE` with only `AUTO_INCREMENT = n` does not commit its idempotency key

- **Status:** open
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the last fixes.
- **Symptom:** The statement succeeds, but `LEDGER_OUTCOME` is `not_committed`. After a `TRUNCATE`, its repetition raises the new counter. It is no vote either, so a party without `INSERT` gets 1142. f416a5f has this too.
- **Cause:** The option alone produces no schema command, only a reservation without the key.
- **Fix:** Not attempted. In format version 3 it should be a schema command, as it is beside another change.
- **Cost:** None.
- **Test:** `TestAlterationOfOnlyTheCounterCommitsItsKey` in `internal/sql/engine/repetition_counter_test.go` is expected to fail.
