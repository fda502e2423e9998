# `backup` reported only `EOF` if the node's archive was not mounted

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test of upgrades.
- **Symptom:** With an unmounted `archive_dir` of f674e1a, the command exited with 2 and `Get ".../v1/backup/ledger/1-1539": EOF`. Only the node's log had the cause.
- **Cause:** The node closed the connection after any read error, even before it had sent a byte.
- **Fix:** An error before the first byte gives status 503 with the cause. After a closed connection, the command requests the remaining heights for as long as it makes progress, so its last request starts at the unreadable one. By reading, the message is still "the node closed the connection" if the state's preceding height exceeds the stream's buffer of 256 KiB.
- **Cost:** None known. The streams' format is unchanged.
- **Test:** `TestUnmountedArchiveIsNamedAsTheCause` in `internal/party/backup/source_test.go`, and `TestRefusedStreamNamesTheCause` in `backup_test.go`.
