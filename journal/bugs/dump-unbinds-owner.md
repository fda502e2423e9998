# A dump lost the binding of an owner who had narrowed the policy

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of connectors.
- **Symptom:** After `SET POLICY (INSERT BY OWNER, APPEND ONLY)`, dropping the table still needed a quorum, but its owner alone could drop the reloaded table.
- **Cause:** The binding outlasts the other parties' right to write, and no rule expressed that.
- **Fix:** `SHOW CREATE TABLE` prints the new rule `BINDS OWNER` for such a table. The stored policy is unchanged.
- **Cost:** Earlier releases cannot parse the definition of such a table.
- **Test:** `TestPrintedPolicyStillBindsTheOwner` in `internal/sql/policy_test.go`.
