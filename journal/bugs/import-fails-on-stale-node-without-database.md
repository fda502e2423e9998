# An import did not wait for a stale node that lacked the table's database

- **Status:** fixed
- **Severity:** false refusal
- **Found by:** an independent model-run check of the importer's fixes.
- **Symptom:** With a DSN that names no database, the import failed at once with error 1049. With another database in the DSN, it waited for the node and succeeded.
- **Cause:** For [nodes of f674e1a](import-needs-third-release.md), the importer logged in to the table's database, and a refused login is final. No release does that.
- **Fix:** After error 1049 or 1044 it logs in to `information_schema`, which every node has. If the DSN itself names a database or account that the node lacks, the import still fails at once, as it does if the node is unreachable at its start.
- **Cost:** None. A misspelled database gives error 1146 instead of 1049.
- **Test:** `TestStaleNodeThatLacksTheDatabaseIsRetried` and `TestStaleNodeThatLacksTheGrantIsRetried` in `internal/tool/importer/definition_test.go`. The original reproduction passes, as do imports with such a DSN through nodes of f674e1a and f416a5f.
