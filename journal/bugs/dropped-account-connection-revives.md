# A dropped account's connection became the new account of that name

- **Status:** fixed
- **Severity:** security
- **Found by:** an independent model-run test of guards and stress.
- **Symptom:** The old connection got the new account's privileges and could set its password.
- **Cause:** A session identified its account by name.
- **Fix:** Each node numbers the successive accounts of a name, by reading every version of the account record since its last read. The record's format is unchanged, so earlier releases still read it.
- **Cost:** If that history is unreadable, the connections of accounts whose password changed must log in again.
- **Test:** `TestScripts` in `internal/sql/script_test.go`, with `internal/sql/testdata/dropped_account.txt`. The original reproduction passes.
