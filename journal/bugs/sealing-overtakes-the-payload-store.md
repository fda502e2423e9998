# A verifier that restarted during an archive outage waited for sealed batches

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test, which examined stalls of `TestVerifierKeepsHistoryInS3AndRepairsIt`.
- **Symptom:** With a retention of 1 s and an archive that did not answer, a killed verifier's start waited for the read timeout of 20 s. In some runs it then countersigned nothing before the test's time ran out.
- **Cause:** Sealing had passed the height that the payload store had saved, so that store read those batches from the archive again.
- **Fix:** Sealing waits for that height, unless the node needs the space or is copying its state.
- **Cost:** None.
- **Test:** `TestVerifierKeepsHistoryInS3AndRepairsIt` in `test/retention/archive_test.go` takes this path, but does not fail on the delay alone.
