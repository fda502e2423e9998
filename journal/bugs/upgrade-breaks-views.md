# The upgrade from f674e1a made working views fail without an upgrade step

- **Status:** partly fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of operations (report operations/07).
- **Symptom:** Views failed with errors 1267, 1060 and 1406, which the changelog did not name.
- **Cause:** MySQL's rules on collations, duplicate names and recursive column lengths also applied to stored text.
- **Fix:** A view of an earlier release keeps the rules of f674e1a, as measured on that release: a comparison of two collations uses the first operand's, only a reference to a repeated column name fails, and the text of a recursive table can grow to 16,383 characters. New views follow MySQL. A first attempt only added a changelog entry and a warning. Applied to `USING`, the rule returned other rows than f674e1a, whose rule there is unknown, so `USING` over two collations still gives 1267. So does a comparison of two aggregates.
- **Cost:** A dump of such a view needs `COLLATE`, aliases or a `CAST` to load and run. `UNION` of two collations still compares bytes, as in f416a5f, where f674e1a used the first one.
- **Test:** `TestViewOfAnEarlierReleaseKeepsItsRelaxedRules` in `internal/sql/view_definition_test.go`. The original reproduction returns the rows of all four views. `TestViewOfAnEarlierReleaseAggregatesAndJoinsTwoCollations` in the same file is expected to fail.
