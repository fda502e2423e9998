# A paused node's `SKIP LOCKED` claim never expired for its siblings

- **Status:** fixed
- **Severity:** hang
- **Found by:** an independent model-run test of the core under faults.
- **Symptom:** The row was still skipped after 45 s.
- **Cause:** A claim expired only for other parties.
- **Fix:** It also expires within the party once its node is silent.
- **Cost:** None known.
- **Test:** `TestClaimOfSilentNodeExpiresForItsParty` in `internal/network/lease/queues_test.go`.
