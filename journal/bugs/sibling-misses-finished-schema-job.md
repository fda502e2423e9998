# A sibling did not show a schema change whose statement had returned

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the core under faults.
- **Symptom:** An unlabeled query on another node of the party had the old columns.
- **Cause:** The statement waited for the siblings only at the height that started the job.
- **Fix:** The statement, its repetition and `LEDGER_OUTCOME` also wait for the job's last height, which siblings acknowledge at once. The first fix waited only for a job that succeeded, so a sibling could still answer `pending` after the statement had failed. CI showed that.
- **Cost:** Up to 750 ms per job if a sibling is slow or runs the previous release.
- **Test:** `TestSchemaStatementConfirmsTheLastStepOfItsJob` in `internal/sql/engine/schema_job_test.go`. The original reproduction passes.
