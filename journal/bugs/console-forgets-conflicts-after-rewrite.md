# The console said "No conflicts" after a table's rewrite

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the console.
- **Symptom:** A contended row left the Transactions page when its table was rewritten.
- **Cause:** Its table ID was looked up in the newest catalog only.
- **Fix:** It is also looked up at the height of the winning transaction.
- **Cost:** None known.
- **Test:** `TestPagesReportFailedJobAndOmittedChanges` in `test/console/timeline_test.go`, in Chromium.
