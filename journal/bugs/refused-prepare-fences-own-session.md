# A refused PREPARE fenced the key against its own session

- **Status:** fixed
- **Severity:** refusal
- **Found by:** an independent model-run test of the transaction fixes.
- **Symptom:** After error 3170 for `PREPARE`, the session's next write under the key got error 1213. No release had the bug.
- **Cause:** A session was exempt from its own fence only inside a transaction.
- **Fix:** It is exempt for as long as it has the key.
- **Cost:** Such a fence also reads its batch.
- **Test:** `TestRefusedPrepareDoesNotFenceItsOwnSession` in `internal/sql/engine/idempotency_prepare_test.go`.
