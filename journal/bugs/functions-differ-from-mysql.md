# LOCATE, GREATEST, JSON_MERGE_PATCH and ENUM results differed from MySQL

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of SQL results.
- **Symptom:** LOCATE found `a` in `å`. JSON_MERGE_PATCH of NULL and an array was NULL. An ENUM from a subquery, a window function or ANY_VALUE sorted
  by member number.
  GREATEST returned the first of equal strings.
- **Cause:** Each followed a general rule to which MySQL makes an exception.
- **Fix:** LOCATE compares substrings of the needle's length in bytes. A patch that is no object replaces NULL. Those ENUM results are text.
  GREATEST returns the last of equal strings, in deferred writes too.
- **Cost:** A comparison of an ENUM column with a subquery compares text, so it cannot use the column's index; not measured.
- **Test:** `TestExpressionsReturnMySQLValues` in `internal/sql/scalar/scalar_test.go`. `TestScripts/comparisons`, which runs
  `internal/sql/testdata/comparisons.txt`.
