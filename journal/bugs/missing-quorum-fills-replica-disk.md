# An outage of other parties' verifiers could fill a replica node's disk

- **Status:** fixed
- **Severity:** other promise
- **Found by:** an independent model-run review of the documents (contradiction X11).
- **Symptom:** While no quorum countersigned, a replica node pruned nothing, even with its disk nearly full. It would then stop, although it must commit whatever happens to other parties.
- **Cause:** Under disk pressure a quorum could replace the party's verifier, but not the reverse.
- **Fix:** Under disk pressure either suffices. The other half of X11 is no bug: if most parties stop replaying, the log still orders 4 MiB every 3 s.
- **Cost:** A node that has pruned beyond the quorum needs its verifier to compare older statements, and joins from its peers after a fork recovery below that height.
- **Test:** `TestOwnVerifierReplacesTheQuorumOnlyUnderDiskPressure` in `internal/party/partynode/prune_test.go`, which fails without the fix.
