# The console's pages omitted changes, failures and outages

- **Status:** partly fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the console (reports console/08, 10 and 13 to 16).
- **Symptom:** Timelines lacked versions without a notice, and a failed schema job read as committed.
- **Cause:** Missing data was shown as nothing.
- **Fix:** Reports 13, 14 and 16 are addressed, and 08 and 10 in part. A proof still shows dropped columns to a token for the table's new name (15), which was not attempted for lack of time.
- **Cost:** None known.
- **Test:** `TestPagesReportFailedJobAndOmittedChanges` in `test/console/timeline_test.go`, in Chromium. It covers 08, 10, 14 and 16. The others have no test.
