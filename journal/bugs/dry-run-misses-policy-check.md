# A dry run misses UPDATE CHECK

- **Status:** open
- **Severity:** wrong answer
- **Found by:** an independent model-run test of connectors (report connectors-19).
- **Symptom:** It accepts rows that the import refuses.
- **Cause:** Deferred writes are checked only at replay.
- **Fix:** Not attempted, for lack of time. Check the predicted row inside transactions.
- **Cost:** None known.
- **Test:** `TestDryRunChecksUpdatePolicy` in `internal/tool/importer/importer_test.go`.
