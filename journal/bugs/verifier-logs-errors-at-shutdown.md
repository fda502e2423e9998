# A stopping verifier logged errors about its countersignatures

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run test, in the verifiers' logs.
- **Symptom:** 5 of 40 restarts under load logged `count countersignatures` with `file already closed`. No countersignature was lost: only reads failed, and a signature is published after its sync.
- **Cause:** The peer server runs until the role has returned, so its handlers can read the closed file.
- **Fix:** Such a read ends the connection without a log entry of level `ERROR`. A failed read in a running verifier still stops it with that error.
- **Cost:** None.
- **Test:** `TestRequestDuringShutdownLogsNoErrorAndLosesNoSignature` in `internal/role/verifier/shutdown_test.go`.
