# The upgrade from f674e1a made working views fail without an upgrade step

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of operations.
- **Symptom:** Views failed with errors 1267, 1060 and 1406, which the changelog did not name.
- **Cause:** MySQL's rules on collations, duplicate names and recursive column lengths also applied to stored text.
- **Fix:** A view of an earlier release keeps the rules of f674e1a, as measured on that release: a comparison of two collations uses the first operand's, only a reference to a repeated column name fails, and the text of a recursive table can grow to 16,383 characters. New views follow MySQL. A first attempt only added a changelog entry and a warning. The rule covers aggregates and `USING`. There the hash join of f674e1a applied it only to its first row, and then missed even identical text; that is not reproduced. A scalar subquery takes the collation of the other operand; an attempt that used its own returned other rows than f674e1a.
- **Final fix:** Releases f674e1a and f416a5f stored views in the same form and evaluated them differently, so no rule reproduces both. An operation on which either differs from this release now gives error 1267, which says to define the view again.
  3,634 generated queries over two collations ran on both releases, and here as stored views:

  | | Result of each release that accepts the query | Error | Other result |
  |---|--:|--:|--:|
  | Before | 2,438 | 120 | 1,076 |
  | After | 1,490 | 2,132 | 12 |

  The 12 are the `USING` joins above, in which f674e1a missed identical text. The run also found differences that no review had listed: `LOCATE`, `GREATEST`, `LIKE` with a subquery, `COALESCE` or `IF` as the first operand, and grouping or sorting by a mixed value.
  The refusal was rejected at first, because it changes the behavior of the previous release.
- **Cost:** The rule goes by operation, so 948 of those queries lose a result that was right for their rows. A dump of such a view needs `COLLATE`, aliases or a `CAST` to load and run. `SHOW FIELDS` still describes it, because an error there ends the dump of its whole database. A reader's own query of the view follows this release's rules.
  `(LOWER(a), id) = (SELECT c, id ...)` of one collation uses it, as MySQL does, where f674e1a compared bytes.
- **Test:** `TestViewOfAnEarlierReleaseKeepsItsRelaxedRules` in `internal/sql/view_definition_test.go`. The original reproduction returns the rows of all four views. `TestViewOfAnEarlierReleaseAggregatesAndJoinsTwoCollations` covers aggregates and `USING`. `TestViewWithoutResolvedNamesRefusesWhatItsReleasesEvaluatedDifferently` covers the refusals.
