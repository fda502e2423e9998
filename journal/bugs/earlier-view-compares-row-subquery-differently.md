# A view of f674e1a with a row subquery of another collation returns other rows

- **Status:** open
- **Severity:** wrong answer
- **Found by:** an independent model-run check of the SQL fixes.
- **Symptom:** `(a, id) = (SELECT b, id ...)` did not match 'a' with 'A' in f674e1a, and does after the upgrade. Release f416a5f gives 1267, so this is a regression of [the fix of earlier views](upgrade-breaks-views.md).
- **Cause:** By reading, `findFirstTextColumn` takes the first operand's collation, where f674e1a compared bytes.
- **Fix:** Not attempted. The comparison should use bytes or give 1267.
- **Cost:** None.
- **Test:** `TestViewOfTheSecondReleaseComparesBytesWithARowSubquery` in `internal/sql/view_definition_test.go` is expected to fail.
