# A second `log resume` undid the first, and a repeated `log rebuild` advised discarding the new epoch

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After one command per lost node, the log waited for the first again. `log rebuild` told the operator to move a correct data directory
  aside.
- **Cause:** Each request replaced the excluded nodes, and `log rebuild` looked for its recovery only in the last batch.
- **Fix:** Exclusions accumulate, and `log rebuild` leaves any ledger that has the recovery unchanged.
- **Cost:** None known.
- **Test:** `TestExcludedVotersAccumulate` in `internal/role/ordering/consensus/status_query_test.go`, and `TestRebuildResumesAndRefusesOtherBranch`
  in `internal/role/ordering/rebuild_test.go`. The original reproduction passes.
