# A killed schema statement was reported as failed and took effect

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the core under faults.
- **Symptom:** After `KILL QUERY`, the Go client returned an ordinary error, and the index was built.
- **Cause:** The end of the wait for the job had error 1317, which clients take for a failure.
- **Fix:** It is error 1180, with the transaction's hash.
- **Cost:** None known.
- **Test:** `TestSchemaStatementThatStopsWaitingHasAnUnknownOutcome` in `internal/sql/engine/schema_job_test.go`. Both original reproductions pass.
