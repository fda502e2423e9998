# An empty `--table` or `--trusted-statement` removed the restriction

- **Status:** fixed
- **Severity:** security
- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** With an unset shell variable, `token create` issued a token for all tables, and `verify` accepted retired keys.
- **Cause:** An empty value was taken for an absent flag.
- **Fix:** `token create`, both checkers and `sql --export` refuse the empty value.
- **Cost:** None known.
- **Test:** `TestExitCodesSeparateFailedChecksFromUsageErrors` in `test/audit/audit_test.go`. The original reproduction passes.
