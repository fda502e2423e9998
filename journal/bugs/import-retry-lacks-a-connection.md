# With fewer than six connections, an import can fail after a retry

- **Status:** fixed
- **Severity:** availability
- **Found by:** an independent model-run check of the importer's fixes.
- **Symptom:** With `sql.max_connections = 4`, the node was restarted during an import of 50,000 rows. In 2 of 5 runs the import ended with error 1040 after 61 s. No data is wrong, and repeating the command resumes the import.
- **Cause:** A chunk releases its connection between two attempts. A later chunk takes it, and keeps it until the earlier one has committed. Six connections suffice for the probe, the reads and all four open chunks.
- **Fix:** A [progress row](../import.md#resuming-from-a-progress-row) replaces the keys. It does not depend on the definition, and any failure rolls back all open chunks.
- **Cost:** None.
- **Test:** `TestRetryingChunkGetsAConnection` in `internal/tool/importer`.
