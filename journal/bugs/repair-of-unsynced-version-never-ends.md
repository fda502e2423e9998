# The repair of a version newer than the last sync point never ended

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of storage.
- **Symptom:** The node waited for a peer for ever and logged "has no version index".
- **Cause:** The failed store reopens at its last sync point, which lacks the version. `Repair` returned an error that counted as the peer's.
- **Fix:** Such a version needs no repair, because replay writes it again.
- **Cost:** None known.
- **Test:** `TestDamageAboveTheLastSyncPointNeedsNoRepair` in `internal/storage/state/scrub_test.go`.
