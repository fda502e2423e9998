# A restart or shutdown during replay's read of the archive ends the process with an error

- **Status:** fixed
- **Severity:** crash
- **Found by:** an independent model-run test, the [run with all features](../promise-check.md).
- **Symptom:** `vinterdb key rotate` restarted a replica node that was catching up on evicted rows. It exited with status 2 and "apply batch: ... the archive is unavailable: context canceled" instead. No data was lost.
- **Cause:** The end of the role's context closes the archive, which fails waiting reads with `archive.ErrUnavailable`. The runtime ignored only `context.Canceled` after a requested end.
- **Fix:** It ignores both, for all roles.
- **Test:** `TestInterruptedArchiveReadFailsNeitherARestartNorAShutdown` in `internal/network/node/runtime_test.go`.
