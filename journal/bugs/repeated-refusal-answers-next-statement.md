# A repetition reported error 1197 for a `LOAD DATA` that had committed

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of [an earlier fix](refused-local-file-is-not-settled.md).
- **Symptom:** A client split an oversized file and loaded the parts under the same name. In the repetition of that transaction, the first part got the whole file's error. No release has the bug.
- **Cause:** The repeated refusal did not advance the position in the request record, so the next statement matched the recorded refusal.
- **Fix:** A refusal matches only the record's next statement, and advances past it. Any other refusal gets error 1180.
- **Cost:** A repetition that omits the statement before a refused one gets error 1180 for the latter. Skipping could match a refusal to an earlier, committed statement with the same text.
- **Test:** `TestRepeatedRefusalDoesNotAnswerTheNextStatementWithItsText` in `internal/sql/engine/repetition_local_file_test.go`. The original reproduction passes.
