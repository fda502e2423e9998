# Another account's repetition skipped the `SELECT` check after a schema change

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of transactions.
- **Symptom:** After `RENAME TABLE`, an account with only `UPDATE` repeated `UPDATE ... SET b = LAST_INSERT_ID(s + 1)` under a committed key, and got the value. No release has the bug.
- **Cause:** The [privilege check](repetition-skips-privileges.md) ignored other planning errors, which end planning before the remaining privileges are checked.
- **Fix:** After such an error, a statement that writes rows is planned in the schema of the commit. If that fails too, a recorded success is answered with error 1180.
- **Cost:** Another account gets error 1180 if the statement no longer fits the schema and the node has no snapshot of the commit. The first account is unaffected.
- **Test:** `TestRepetitionByAnotherAccountNeedsItsPrivilegesAfterASchemaChange` in `internal/sql/engine/request_test.go`.
