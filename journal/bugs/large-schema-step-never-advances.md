# With `schema_step_rows` from 32,768, a schema job never advanced

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of thresholds.
- **Symptom:** `CREATE INDEX` processed no row while the ledger kept growing.
- **Cause:** Reading that many keys used up the step's work before its first row.
- **Fix:** Proposals and new genesis files refuse more than 16,384. Format version 3 also caps a step at that number, which frees a network that has set more.
- **Cost:** A format change.
- **Test:** `TestJobAdvancesUnderALargeStepLimit` in `internal/replay/job_test.go`, and the limits in `internal/tool/governance/governance_test.go`. The reproduction passes, by the refusal.
