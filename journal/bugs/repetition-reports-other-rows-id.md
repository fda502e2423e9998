# A repetition reported the IDs of other rows

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the core under faults.
- **Symptom:** After an ignored duplicate, a caught error or a savepoint, each repeated INSERT returned its neighbor's ID.
- **Cause:** The index of a proposed row was used as an index into the committed inserts.
- **Fix:** A repetition returns the recorded results. Without a record, rows are matched by their content, and an ID that the writes do not show gives error 1440.
- **Cost:** That of the [request record](pooled-key-drops-write.md).
- **Test:** `TestScripts` in `internal/sql/script_test.go`, with `internal/sql/testdata/idempotency.txt`. `TestRepetitionHasTheFirstResultsInEveryFormatVersion` in `internal/sql/engine/repetition_test.go`. Both original reproductions pass.
