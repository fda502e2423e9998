# The console's pages omitted changes, failures and outages

- **Status:** partly fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the console (reports console/06 to 16).
- **Symptom:** Timelines lacked versions without a notice, a failed schema job read as committed, and an unreadable batch gave a lag of 0.
- **Cause:** Missing data was shown as zero or as nothing.
- **Fix:** Reports 13, 14 and 16 are addressed, and 08 and 10 to 12 in part. For lack of time, timelines still do not mark values that a rewrite changed (06), earlier uses of a key (09) or all voters (07), and a proof shows dropped columns to a token for the table's new name (15). `ledger.parties` still shows 0 for an unknown height.
- **Cost:** None known.
- **Test:** `TestPagesReportFailedJobAndOmittedChanges` in `test/console/timeline_test.go`, in Chromium. It covers 08, 10, 14 and 16. The others have no test.
