# A view of f674e1a with a row subquery of another collation returns other rows

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the SQL fixes.
- **Symptom:** `(a, id) = (SELECT b, id ...)` did not match 'a' with 'A' in f674e1a, and does after the upgrade. Release f416a5f gives 1267, so this is a regression of [the fix of earlier views](upgrade-breaks-views.md).
- **Cause:** The comparison took the first column's collation, where f674e1a compared bytes.
- **Fix:** In such a view, `chooseComparisonCollation` compares bytes if two collations conflict and an operand comes from a row subquery. A first version missed `<` and `IN`, where `shareOperands` replaces the subquery by a reference. That reference now has the subquery's name.
- **Cost:** None. [Some forms](upgrade-breaks-views.md) behave as in f416a5f instead.
- **Test:** `TestViewWithoutResolvedNamesComparesBytesWithARowSubquery` in `internal/sql/view_definition_test.go`.
