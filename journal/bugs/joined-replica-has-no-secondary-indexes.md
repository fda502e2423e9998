# A replica node that joined had empty secondary indexes, answered wrongly and committed wrong data

- **Status:** fixed
- **Severity:** lost data
- **Found by:** independent model-run tests of storage and of operations.
- **Symptom:** Once the system table of jobs or views had 2,048 versions, a node with a replaced disk returned no rows for indexed lookups, without a stale label. Each rebuild repeated the fault.
- **Cause:** `fetchTables` sorted its caller's slice by size, and `loadCatalog` then bisected it by ID. The catalog came out empty, and a table without a schema gets no secondary entries.
- **Fix:** `fetchTables` sorts a copy. A missing schema cannot be an error by itself, because small dropped tables have none. So the first `Open` of a joined state counts each secondary index against the rows, with the catalog loaded in the ordinary way. The same count runs once on every pruned state of the previous release, and a mismatch causes a rebuild before any query. Probing a few old rows was rejected: it misses a table whose rows have all been updated since.
- **Cost:** One scan of the secondary indexes per join, and at a pruned node's first start after the upgrade. Not measured on a large state.
- **Test:** `TestJoinBuildsIndexesAfterALongCatalogHistory` and `TestStateThatAnEarlierReleaseJoinedOpensOnlyWithCompleteIndexes` in `internal/storage/state/join_test.go`.
