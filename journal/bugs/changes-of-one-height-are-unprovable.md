# The changes of one height can exceed the size limit of a proof

- **Status:** open
- **Severity:** other promise
- **Found by:** an independent model-run test of auditing (report audit/12).
- **Symptom:** After one update of 20,000 rows of 1 KB, `changes` is refused for any range with that height. Requests by key, and exports before and after it, still work.
- **Cause:** A list holds whole old and new rows, and its smallest unit is a height.
- **Fix:** Not attempted, for lack of time. Next: a document that covers a range of version indexes within a height, or a streamed list like an export.
- **Cost:** None.
- **Test:** `TestChangesOfOneHeightAreProvableAboveTheSizeLimit` in `internal/audit/auditor/changes_test.go`. It is marked as expected to fail.
