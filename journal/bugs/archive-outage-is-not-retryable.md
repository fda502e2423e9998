# A verifier answered 500 or 400 during an outage of its archive

- **Status:** fixed
- **Severity:** other promise
- **Found by:** a model-run test's lead, reproduced by a developer.
- **Symptom:** Proofs, exports and the console's API answered 500, which the docs reserve for faults such as a failed self-check. `POST /v1/receipts` answered 400 for an authentic receipt.
- **Cause:** Neither mapping from errors to statuses knew `archive.ErrUnavailable`.
- **Fix:** Both give 503.
- **Cost:** None known.
- **Test:** `TestVerifierReportsArchiveOutage` in `test/console/outage_test.go`.
