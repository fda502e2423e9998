# A change list that was edited to hide an earlier table exited with 0

- **Status:** fixed
- **Severity:** false proof
- **Found by:** the project's own records, and reproduced by an independent model-run test of auditing.
- **Symptom:** The report said INCOMPLETE, but a script saw success.
- **Cause:** A gap failed only under `--require-complete`.
- **Fix:** That flag is true by default, for `verify` and for `changes`. The error names each gap.
- **Cost:** Honest lists with a gap need `--require-complete=false`. That includes a version 1 list, or often one from a token for some tables, whose range starts before the table's creation.
- **Test:** `TestExitCodesAndOutput` in `cmd/vinterdb-verify/main_test.go`, `TestIncompleteListNeedsExplicitFlag` in `test/audit/audit_test.go`. The original reproduction passes.
