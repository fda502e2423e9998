# A bundle showed a rounded value as a plain copy, and a reinsertion as the row's creation

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the console.
- **Symptom:** A rewrite rounded an amount without a mark. A key's earlier row went unmentioned, the last voter appeared as the only author, and a later change was dated before the disputed state.
- **Cause:** Copies had no previous values, the report had no notes for the other cases, and it truncated the times of changes to seconds.
- **Fix:** A version 3 bundle shows the values before and after each later rewrite, notes a reused key and that only the last voter is named, and prints exact times. It cannot list the voters, because proofs omit transaction bodies.
- **Cost:** None beyond the new version.
- **Test:** `TestBundleShowsReusedKeyAndValueThatRewriteChanged` in `internal/audit/auditor/bundle_test.go`. The report had no script.
