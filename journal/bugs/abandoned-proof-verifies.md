# The JavaScript verifier could not reject a proof from an abandoned branch

- **Status:** fixed
- **Severity:** false proof
- **Found by:** the project's own records, and reproduced by an independent model-run test of auditing.
- **Symptom:** It accepted retired keys and abandoned epochs, with no way to exclude them.
- **Cause:** It did not implement trusted statements.
- **Fix:** It takes `--trusted-statement`. Without a statement no offline checker can reject such a proof: the genesis file and the proof are the same bytes before and after the recovery.
- **Cost:** None known.
- **Test:** `TestTrustedStatementRejectsRetiredKeys` in `test/vectors/javascript_test.go`. The original reproduction passes.
