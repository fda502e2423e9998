# Text in a MariaDB comment bypassed the parser's limits

- **Status:** fixed
- **Severity:** crash
- **Found by:** an independent model-run test of connectors.
- **Symptom:** A long expression in `/*M! ... */` overflowed the node's stack. A short one was executed in prepared statements.
- **Cause:** The limits count the tokens of the project's lexer, and the library's tokenizer read more: in that comment, after `//*`, in quoted
  variable names and after an invalid hexadecimal digit. It also read `@'a'` as NULL with an alias.
- **Fix:** The parser removes all comments, and rewrites or refuses the other forms. An upgrade of the library needs a new comparison of the two
  tokenizers.
- **Cost:** Views do not keep comments. A quoted variable name may contain only ASCII letters, digits, spaces, underscores and periods.
- **Test:** `TestCommentsAndQuotesHideNoTokensFromTheLimits` in `internal/sql/parse/parse_test.go`. The original reproduction passes.
