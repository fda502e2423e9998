# A read of a pruned catalog made other reads of past heights wait for the verifier

- **Status:** fixed
- **Severity:** hang
- **Found by:** the [network simulation](../network-simulation.md), whose clock stopped.
- **Symptom:** While a query on a joined replica node fetched an old catalog from the verifier, pruning waited for it. So did every snapshot of a retained height from before the last schema change.
- **Cause:** The cache of past catalogs loaded a missing one under its mutex.
- **Fix:** It loads without the mutex.
- **Cost:** Concurrent readers may load one catalog twice.
- **Test:** `TestRetainedSnapshotDoesNotWaitForAPrunedCatalog` in `internal/storage/state/pruned_catalog_test.go`.
