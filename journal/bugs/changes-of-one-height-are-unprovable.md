# The changes of one height could exceed the size limit of a proof

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of auditing.
- **Symptom:** After one update of 20,000 rows of 1 KB, `changes` was refused for any range with that height.
- **Cause:** A list holds whole old and new rows, and its smallest unit was a height.
- **Fix:** A document can be one of any number of equal parts of each table's versions. The checker derives a part's indexes from the countersigned version counts,
  so all parts together omit nothing. Raising the limit was rejected: a small transaction can rewrite many large rows, and both sides hold a document in memory.
- **Cost:** Such a height takes several requests and files, and the auditor must check that none is missing. Earlier checkers refuse a part.
- **Test:** `TestChangesOfOneHeightAreProvableAboveTheSizeLimit` and the other tests in `internal/audit/auditor/parts_test.go`. The original reproduction asks for one
  document and is still refused; a copy that asks for parts gets every change.
