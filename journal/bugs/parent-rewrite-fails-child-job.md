# The end of a parent's rewrite failed the running job of its child

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of transactions.
- **Symptom:** `ADD KEY` on the child ended with 1105, "needs its parent table".
- **Cause:** The rewrite gave the parent a new ID and redirected the children's schemas, but not the targets of their jobs.
- **Fix:** Format version 3 redirects those too. A job that is adding a key to columns which the rewrite converted still fails, because it has checked rows against the old values.
- **Cost:** A format change.
- **Test:** `TestRewriteOfAParentDoesNotFailTheJobOfItsChild` in `internal/replay/foreign_keys_test.go`. The reproduction passes.
