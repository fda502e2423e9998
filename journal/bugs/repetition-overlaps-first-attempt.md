# An attempt that overlapped the committed one reported an ID that no row has

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the core under faults.
- **Symptom:** The second attempt's INSERT returned its own ID. The first attempt then committed, and the second COMMIT succeeded.
- **Cause:** COMMIT reported the earlier commit regardless of the results that the client already had.
- **Fix:** Such a transaction gets error 1213, and its retry is a repetition. An autocommit statement has sent nothing, and returns the recorded result at once.
- **Cost:** One more retry for overlapping attempts.
- **Test:** `TestScripts` in `internal/sql/script_test.go`, with `internal/sql/testdata/idempotency.txt`. Both original reproductions pass.
