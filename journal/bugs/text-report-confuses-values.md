# The text report printed different values alike

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of auditing.
- **Symptom:** NULL and the string `NULL` looked the same, as did a line break and a backslash with `n`. Separately, a time range without a batch was refused with a message about heights.
- **Cause:** Cells were escaped but never quoted. The range was checked only after its times had become heights.
- **Fix:** A value that could be mistaken is quoted. The empty range is still refused, because a document covers at least one height, but the message says so and names a height to request.
- **Cost:** None known.
- **Test:** `TestDistinctValuesHaveDistinctCells` in `proof/offline/offline_test.go`, `TestTimeRangeWithoutBatchIsExplained` in `internal/audit/auditor/changes_test.go`. The report had no script.
