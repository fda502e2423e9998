# A multi-table DELETE removed the rows of another database's table

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of connectors.
- **Symptom:** `DELETE orders FROM archive.orders JOIN orders ...` emptied `archive.orders`.
- **Cause:** The target was the first table of that name in any database.
- **Fix:** A target is an alias, or a table of the default or the named database. It must match exactly one table.
- **Cost:** None known.
- **Test:** `TestScripts/writes`, which runs `internal/sql/testdata/writes.txt`. The original reproduction passes.
