# A running index scan reported corrupt data when pruning discarded its table

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of storage.
- **Symptom:** A query `AS OF` a height before a `TRUNCATE` ended with error 1105, "entry has no row".
- **Cause:** The scan's own entries are pinned, but each row is a new lookup in the primary index, which the sweep had deleted.
- **Fix:** That lookup goes to the verifier once the table is pruned, as a point read does.
- **Cost:** One request per remaining row of such a scan.
- **Test:** `TestIndexOfADiscardedTableStaysReadable` in `internal/storage/state/prune_test.go`.
