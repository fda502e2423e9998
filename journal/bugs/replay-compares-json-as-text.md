# Deferred writes and checks compared JSON values as text

- **Status:** fixed
- **Severity:** lost data
- **Found by:** independent model-run tests of SQL results, transactions and open leads.
- **Symptom:** A DELETE by key removed a row that the same condition did not select in a query. A policy that forbade raising a JSON price admitted
  100 after 50.
- **Cause:** `lower` translated every comparison, and replay holds JSON as a string. The test that compared the two evaluators had no JSON column.
- **Fix:** `lower` refuses the comparison. A write evaluates it at the origin, and a check fails with error 1235. The test covers every column type,
  and found [one more difference](deferred-float-arithmetic-differs.md).
- **Cost:** Such a write reads the columns and can conflict. A stored check keeps comparing text until its owner drops it; `ledger.suspect_checks`
  lists it.
- **Test:** `TestReplayAssignsWhatTheOriginWould` and `TestCheckAgreesWithItsTextInAQuery` in `internal/sql/lower/lower_test.go`, and
  `TestScripts/comparisons`, which runs `internal/sql/testdata/comparisons.txt`. The three original reproductions pass.
