# `READ ONLY` applied to other transactions than in MySQL

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of transactions.
- **Symptom:** `COMMIT AND CHAIN` dropped the mode. After `SET TRANSACTION READ ONLY` and an autocommit query, the next write was refused.
- **Cause:** A chained transaction started with the default, and autocommit queries did not count as transactions.
- **Fix:** A chained transaction inherits the mode, and an autocommit query on a table consumes `SET TRANSACTION`.
- **Cost:** None known.
- **Test:** `TestScripts` in `internal/sql/script_test.go`, with `internal/sql/testdata/transactions.txt`. The original reproduction passes.
