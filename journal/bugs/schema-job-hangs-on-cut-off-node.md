# A schema statement on a cut-off node never ended

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of the core under faults.
- **Symptom:** The siblings finished the job, but the client got no reply.
- **Cause:** The wait for the job's next step did not check staleness.
- **Fix:** After 4 s without a batch, a stale node gives error 1180.
- **Cost:** None known.
- **Test:** `TestSchemaStatementThatStopsWaitingHasAnUnknownOutcome` in `internal/sql/engine/schema_job_test.go`. The original reproduction passes.
