# A failed prepare cleared the idempotency key, so every retry wrote again

- **Status:** partly fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the transaction fixes.
- **Symptom:** MariaDB Connector/J sends a statement as text if it cannot prepare it. Three attempts under one key subtracted an amount three times.
- **Cause:** A failed `COM_STMT_PREPARE` counted as a failed write, which clears the key.
- **Fix:** The key stays until the next write or `ROLLBACK`. On a pooled connection that write can be [unrelated](pooled-key-drops-write.md), so only a request record can confirm it as a repetition. An independent model-run check found two open cases, and no fix was attempted. A syntax error without a placeholder still clears the key, although a text with several statements then runs. And an unrelated write can now commit an unused key, so `LEDGER_OUTCOME` returns its receipt for the failed request; f416a5f cleared that key. Next: keep the key only for a statement that matches the text of the failed prepare.
- **Cost:** Without a record, a repetition after a failed prepare gets error 1180. An application that abandons the request must roll back or clear the key, as after a failed read.
- **Test:** `internal/sql/engine/idempotency_prepare_test.go`, with an expected failure for each open case.
