# The hint `MAX_EXECUTION_TIME` was ignored

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of connectors.
- **Symptom:** A query with `/*+ MAX_EXECUTION_TIME(100) */` ran without a limit or a warning.
- **Cause:** The lexer skipped the hint as a comment.
- **Fix:** On the outermost query, it and `SET_VAR(max_execution_time = n)` replace the session's timeout.
- **Cost:** A text statement with this hint is cached with its literals, so each new literal needs a new plan.
- **Test:** `TestHintLimitsTheTimeOfOneQuery` in `internal/sql/expression_test.go`.
