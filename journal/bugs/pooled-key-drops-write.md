# A write under another request's idempotency key succeeded and stored nothing

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of documented behavior.
- **Symptom:** A repeated handler found its row and wrote nothing, so its committed key stayed on the pooled connection. The next, unrelated INSERT was acknowledged as a repetition.
- **Cause:** The ledger did not say which statements a key had committed, so every statement matched.
- **Fix:** From format version 3 the body has an encrypted record of the statements and their results, and another request gets error 1440; see [the design](../unknown-outcomes.md#answering-a-repetition). A commit without a record is compared by its writes, which reveals another table or row, but not another update of the same row.
- **Cost:** A field of format version 3, of about 50 bytes per keyed transaction; the time for hashing and encryption was not measured. A retry that computes other literals gets error 1440. A keyed transaction can have 100,000 write statements.
- **Test:** `TestScripts` in `internal/sql/script_test.go`, with `internal/sql/testdata/idempotency.txt`. `TestCommitWithoutARecordNamesItsPositionAndConfirmsNothing` in `internal/sql/engine/repetition_uncompared_test.go`. The original reproduction passes.
