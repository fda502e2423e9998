# A failed prepare cleared the idempotency key, so every retry wrote again

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the transaction fixes.
- **Symptom:** MariaDB Connector/J sends a statement as text if it cannot prepare it. Three attempts under one key subtracted an amount three times.
- **Cause:** A failed `COM_STMT_PREPARE` counted as a failed write, which clears the key.
- **Fix:** The key stays, but commits only with the transaction in which the prepare failed, or after a text that is the failed one with literals for its placeholders, also as a rewritten batch. Any other commit gets error 1568. Dropping the key instead would be unsafe: a JDBC application that never sees the error may run another of its statements first. The rule also covers `PREPARE` and errors 1390 and 1637. A first fix kept the key for any next write, except after a syntax error without a placeholder. An independent model-run check found that a text with several statements then still lost the key, and that an [unrelated write](pooled-key-drops-write.md) committed it.
- **Cost:** Without a record, a repetition after a failed prepare gets error 1180. Unless an application that abandons the request rolls back or clears the key, the connection's next write is refused. Only the first 512 tokens of the first 16 failed texts under a key are compared.
- **Test:** `internal/sql/engine/idempotency_prepare_test.go` and `internal/sql/parse/text_pattern_test.go`.
