# The console's searches selected other rows than SQL

- **Status:** partly fixed
- **Severity:** wrong answer
- **Found by:** independent model-run tests of the console and of open leads (reports console/04 and leads/25).
- **Symptom:** A text search missed accented matches, and ENUM and JSON ranges were wrong.
- **Cause:** The search ignored the collation, and compared member numbers and JSON text.
- **Fix:** It uses the collation and the members' text, and refuses to compare or sort JSON. A date in a composite index still finds no row.
- **Cost:** An ENUM range is filtered instead of sought in the index.
- **Test:** `TestSearchFollowsCollationAndMemberText` in `test/console/search_test.go`.
