# History rounded past values to the present type

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of SQL results.
- **Symptom:** 10.2549 appeared as 10.25, without a warning.
- **Cause:** The conversion to the present type rounded.
- **Fix:** A value that the conversion would change is reported as not fitting.
- **Cost:** None known.
- **Test:** The cases in `internal/sql/testdata/history.txt`. The original reproduction passes.
