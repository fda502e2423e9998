# SELECT ... INTO rounded quotients and averages

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of SQL results.
- **Symptom:** A rate of 1 / 365 was stored as 0.0027.
- **Cause:** The query was bound as a result set, which rounds to the displayed scale.
- **Fix:** It is bound like the value of SET.
- **Cost:** None known.
- **Test:** `TestScripts/arithmetic`, which runs `internal/sql/testdata/arithmetic.txt`. The original reproduction passes.
