# A power loss emptied the configuration files of a development network

- **Status:** fixed
- **Severity:** crash
- **Found by:** an independent model-run test of power losses.
- **Symptom:** All configuration files had 0 bytes, and the network did not start.
- **Cause:** Each start truncated and rewrote them without a sync.
- **Fix:** A configuration is written to a temporary file, synced and renamed.
- **Cost:** Two syncs per file.
- **Test:** `TestWriteReplacesTheFileAtomically` in `internal/network/nodeconfig/config_test.go`. The power loss itself was not repeated.
