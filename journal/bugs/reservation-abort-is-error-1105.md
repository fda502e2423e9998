# An INSERT whose table had just been rewritten failed with error 1105

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of transactions.
- **Symptom:** The statement got `schema_changed` under a code that neither the server nor clients retry.
- **Cause:** The abort of its `AUTO_INCREMENT` reservation was not translated.
- **Fix:** That abort has the same code and rollback as one of the client's own transaction.
- **Cost:** None known.
- **Test:** `TestReservationForARewrittenTableIsAConflict` in `internal/role/replica/replica_test.go`. The original reproduction passes.
