# The importer could not load a second file through a replica node of f674e1a

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of upgrades.
- **Symptom:** For a table without a key it failed with error 1105 and wrote nothing, or with 1046 if the DSN named no database. No release has the bug.
- **Cause:** `scanChanges` names the columns of `LEDGER_CHANGES` by position. In f674e1a that function has two fewer, lists no schema statements, and needs a default database.
- **Fix:** The importer reads the function's columns first, and connects to the table's database if the DSN has none. Adapting only the column list stored rows twice after a reverted default or a `RENAME TABLE`. On such a node it therefore reads the definition at every height with an insert, and a resumed import always looks for equal rows. Resuming also needed a [fix in the Go client](client-loses-key-on-second-release.md).
- **Cost:** One more query per read of the change list. Only on a node of f674e1a: 1,000 heights with inserts took 2 to 3 s on a loaded machine, and a row that `TRUNCATE` removed counts as stored unless the table is empty. The importer then stops and names `--skip-comparison`.
- **Test:** The tests in `internal/tool/importer/earlier_node_test.go`, whose proxy emulates that release.
