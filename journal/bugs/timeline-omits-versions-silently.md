# A row's timeline omitted versions without a notice

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of the console.
- **Symptom:** After a change of the primary key's columns, or changes under a name outside the token, "Who changed this row" lacked those versions.
- **Cause:** The timeline follows one key under the covered names, and did not report what it skipped.
- **Fix:** The page says that versions may be missing.
- **Cost:** None known.
- **Test:** `TestPagesReportFailedJobAndOmittedChanges` in `test/console/timeline_test.go`, in Chromium.
