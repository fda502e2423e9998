# A table had no proofs, feed or qualified history if its database name had a dot

- **Status:** fixed
- **Severity:** other promise
- **Found by:** independent model-run tests of auditing and of guards.
- **Symptom:** `tables` listed the table, but no spelling of its name selected it.
- **Cause:** Each reader split the name at its first dot.
- **Fix:** `table.SplitQualifiedName` accepts backquotes, for proofs, the feed, the history functions, the importer, `user grant` and tokens. Printed names have backquotes where they would be ambiguous.
- **Cost:** A token that names such a database without backquotes no longer covers it. A name that itself starts with a backquote must be quoted.
- **Test:** `TestQualifiedNameRoundTrips` in `proof/table/qualified_name_test.go`, `TestGrantTellsDotInDatabaseFromDotInTable` in `internal/network/httpapi/grant_test.go`. Both original reproductions pass.
