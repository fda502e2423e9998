# An edited range proof omitted a row and verified with the same printed range

- **Status:** fixed
- **Severity:** false proof
- **Found by:** an independent model-run test of auditing.
- **Symptom:** After one character was appended to a bound and a row was deleted from the file, the checker counted exactly 1 row in a range that has 2.
- **Cause:** A string bound could exceed the index's prefix length. Verification used the whole string, but the report truncated it to find its spelling.
- **Fix:** A bound that the index would truncate is rejected, in row proofs and bundles of every version. No honest prover wrote one.
- **Cost:** None known.
- **Test:** `TestBoundLongerThanIndexPrefixIsRejected` in `internal/audit/auditor/changes_test.go`. The original reproduction passes.
