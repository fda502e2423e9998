# The console showed a failed schema job as committed

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the console.
- **Symptom:** An `ADD UNIQUE KEY` that failed with 1062 read "Committed" and "Table altered".
- **Cause:** The page read the outcome of the transaction that started the job, not the job's result.
- **Fix:** It shows the job's failure. A transaction that changed no row or table, such as a vote, says what else it can be.
- **Cost:** None known.
- **Test:** `TestPagesReportFailedJobAndOmittedChanges` in `test/console/timeline_test.go`, in Chromium.
