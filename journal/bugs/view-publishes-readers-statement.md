# Another party's view published its reader's statement text

- **Status:** fixed
- **Severity:** security
- **Found by:** an independent model-run test of guards and stress.
- **Symptom:** A view used the process list as a lookup key. The reader's write recorded that key, with its private price limit, in the ledger. Variables and accounts could leak the same way.
- **Cause:** A view was bound with its reader's catalog and resolver.
- **Fix:** Inside a view the binder uses a catalog and a resolver that allow only listed, public tables and functions. That applies to every use, because a dishonest node can store any text. Defaults lost the functions that return earlier results or receipts.
- **Cost:** Views that use session state, `CURRENT_USER()` included, fail with error 1351.
- **Test:** `TestViewCannotAccessTheSessionOfItsReader` and `TestDefaultCannotAccessTheSessionThatInserts` in `internal/sql/view_access_test.go`. The original reproduction passes.
