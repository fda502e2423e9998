# The console's searches selected other rows than SQL

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** independent model-run tests of the console and of open leads.
- **Symptom:** A text search missed accented matches, and ENUM and JSON ranges were wrong.
- **Cause:** The search ignored the collation, and compared member numbers and JSON text.
- **Fix:** It uses the collation and the members' text, and refuses to compare or sort JSON. A date before the last searched column of an index matched only midnight; it now matches its whole day.
- **Cost:** An ENUM range is filtered instead of sought in the index. So are the columns after such a date, and a bundle of that selection proves all rows of the day.
- **Test:** `TestSearchFollowsCollationAndMemberText` and `TestSearchSelectsTheSameRowsAsSQL` in `test/console/search_test.go`.
