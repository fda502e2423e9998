# A lookup by unique key at a pruned height returned no row

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** an independent model-run test of storage.
- **Symptom:** After `TRUNCATE` and pruning, `AS OF` found a row by a scan but not by its unique key.
- **Cause:** `ExcludesUniqueKey` took the swept index as proof of absence, before anything checked for pruning.
- **Fix:** It excludes no key of a pruned table or index. It checks that last, because pruning publishes its limit before it deletes.
- **Cost:** None known.
- **Test:** `TestIndexOfADiscardedTableStaysReadable` in `internal/storage/state/prune_test.go`.
