# A repetition of `LAST_INSERT_ID(n + 1)` returned a number that was never committed

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of transactions.
- **Symptom:** The first attempt took 101. Its repetition and the next request both got 102.
- **Cause:** The repetition ran on the first attempt's row and kept the value, although its write was discarded.
- **Fix:** A repetition returns the recorded value. Without a record it computes the value on the commit's snapshot.
- **Cost:** That of the [request record](pooled-key-drops-write.md).
- **Test:** `TestScripts` in `internal/sql/script_test.go`, with `internal/sql/testdata/idempotency.txt`. The original reproduction passes.
