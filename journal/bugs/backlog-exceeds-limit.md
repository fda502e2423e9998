# A backlog above the local limit kept a replica node stale while its verifier was down

- **Status:** fixed
- **Severity:** hang
- **Found by:** reading. The test reproduced it before the fix.
- **Symptom:** A replica node with `max_local_mib = 64` stopped at height 257 with "the disk is almost full" until its verifier returned.
- **Cause:** Without its verifier, it pruned only up to a quorum statement that it had reached, and it had no space for the batches up to the newest one.
- **Fix:** It gets the newest statement as a join point, and from any verifier the proofs that its own log and results are prefixes of it.
- **Cost:** One request to each verifier per second, while the disk is low and the party's verifier is down.
- **Test:** `TestReplicaNodePassesABacklogAboveItsLimitWhileItsVerifierIsDown` in `test/retention/limit_test.go`.
