# An interrupted join never ended if one of its tables was dropped meanwhile

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of storage.
- **Symptom:** The node retried every second with "the data is pruned on this node", although the verifier's archive had the versions.
- **Cause:** Sealing a dropped table empties its segments but keeps its base bitmap, from which the export concluded that the versions were local.
- **Fix:** A sealed prefix without records is always exported from the archive. A verifier can thus serve any stored plan, so the joiner need not replace it.
- **Cost:** None known.
- **Test:** `TestSealedStoreServesAJoinAtASealedHeight` in `internal/storage/state/seal_test.go`.
