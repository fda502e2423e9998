# A planned stop closed a running `BATCH LIMIT` without a reply

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the core under faults.
- **Symptom:** The client lost its connection and could not tell which rows had committed.
- **Cause:** The node waited only for running commits, while the statement waited to retry a refused one.
- **Fix:** The stop also waits for such a statement, which ends at the first refusal.
- **Cost:** A stop can take up to its drain timeout of 1 s. A transaction that executes for longer still gets no reply.
- **Test:** `TestPlannedStopAnswersABatchWithItsProgress` in `internal/role/replica/replica_test.go`. The original reproduction passes.
