# After `Exec("BEGIN")`, later `Exec` calls succeeded without committing

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of the clients.
- **Symptom:** Three INSERTs returned no error and stored nothing.
- **Cause:** A reply without a receipt row was taken for a write that changed nothing.
- **Fix:** It is an error, and the connection is discarded.
- **Cost:** `Exec` refuses statements that are not writes.
- **Test:** `TestExecRefusesAStatementThatDoesNotCommit` in `client/commit_test.go`. The original reproduction passes.
