# A recovery did not reach replica nodes whose verifier was down

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of operations.
- **Symptom:** A replica node kept acknowledging commits on the abandoned log, and discarded them when its verifier returned.
- **Cause:** Recoveries and evidence reached a replica node only from its own verifier.
- **Fix:** Every replica node runs a [comparison](../gossip.md#nodes-with-different-memberships) with one verifier per second, each in turn. It does so always, because its own verifier may run and still be cut off from the others.
- **Cost:** One TLS handshake per second and replica node, also when idle; its CPU time was not measured. Commits on the old log remain possible until the recovery arrives, which takes about a second for each verifier that does not have it.
- **Test:** `TestRecoveryReachesAReplicaWhoseVerifierIsDown` in `test/tamper/key_change_test.go`. The original reproduction passes.
