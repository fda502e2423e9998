# A saved proof could be lost in a power loss

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of power losses, by reading.
- **Symptom:** `vinterdb-audit` reported success before the file was durable.
- **Cause:** It wrote the file in place without a sync.
- **Fix:** It writes a temporary file, syncs it and renames it.
- **Cost:** Two syncs, and write access to the output's directory.
- **Test:** `TestSavedDocumentReplacesFileAtomically` in `cmd/vinterdb-audit/fetch_test.go`. No power loss was simulated.
