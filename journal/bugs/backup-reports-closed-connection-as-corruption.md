# `backup` reported a closed connection as corrupt data

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** If the node was killed during a backup, the command printed "corrupt data" and exited with 1, the code of a mismatch.
- **Cause:** The record decoder took the `io.ErrUnexpectedEOF` of the HTTP body for a truncated record. Only the auditor's client converted that error.
- **Fix:** The HTTP client that all commands share converts it.
- **Cost:** None known.
- **Test:** `TestClosedConnectionIsNotReportedAsCorruption` in `internal/party/backup/backup_test.go`.
