# After a recovery, a verifier proved no old height until a quorum signed again

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** With one of two verifiers down, a proof that worked before the recovery was refused after it.
- **Cause:** The verifier stored only its newest quorum statement, which the recovery abandoned.
- **Fix:** It also keeps earlier statements, spaced at a quarter of their age, and falls back on the newest that survives.
- **Cost:** One more file, written at each stop. The last surviving heights, up to about a quarter of the number abandoned, still wait for a quorum.
- **Test:** `TestEarlierQuorumStatementReplacesAnAbandonedOne` in `internal/role/verifier/statement_history_test.go`. The original reproduction
  passes.
