# The upgrade from f674e1a made working views fail without an upgrade step

- **Status:** partly fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of operations (report operations/07).
- **Symptom:** Views failed with errors 1267, 1060 and 1406, which the changelog did not name.
- **Cause:** MySQL's rules on collations, duplicate names and recursive column lengths also applied to stored text.
- **Fix:** A view of an earlier release keeps the rules of f674e1a, as measured on that release: a comparison of two collations uses the first operand's, only a reference to a repeated column name fails, and the text of a recursive table can grow to 16,383 characters. New views follow MySQL. A first attempt only added a changelog entry and a warning. The rule covers aggregates and `USING`. There the hash join of f674e1a applied it only to its first row, and then missed even identical text; that is not reproduced. A scalar subquery takes the collation of the other operand; an attempt that used its own returned other rows than f674e1a.
- **Remainder:** An upgrade keeps the results that a view has in the previous release. The remaining differences from f674e1a have been stable for two releases, and the catalog does not say which release stored a view, so any further change would alter results again. `docs/reference/sql.md` states the rule.
- **Cost:** A dump of such a view needs `COLLATE`, aliases or a `CAST` to load and run. Set operations on two collations compare bytes, as in f416a5f, where f674e1a used the first one. Both releases stored views in the same form, so either rule changes the results of one. A comparison with a derived column that mixes two collations gives 1267. So does a comparison of two subqueries, where f674e1a used neither collation. An attempt to use one operand's collation there returned other rows than f674e1a, whose choice depends on the function and on the columns' lengths. As in f416a5f, `(LOWER(a), id) IN (SELECT b, id ...)` gives 1267 for two collations, and `(LOWER(a), id) = (SELECT c, id ...)` uses a common collation where f674e1a compared bytes.
- **Test:** `TestViewOfAnEarlierReleaseKeepsItsRelaxedRules` in `internal/sql/view_definition_test.go`. The original reproduction returns the rows of all four views. `TestViewOfAnEarlierReleaseAggregatesAndJoinsTwoCollations` covers aggregates and `USING`. `TestViewWithoutResolvedNamesUnitesTwoCollationsByBytes` is expected to fail.
