# A node that missed a log replacement took a branch that the retired keys signed

- **Status:** fixed
- **Severity:** wrong answer
- **Found by:** the project's own review.
- **Symptom:** A party was down while all log nodes were replaced. The retired ones then ran from old disks, and the party committed on their branch with only
  `retired_key_fork`. A verifier with the retired keys could serve such a branch too, even to a node with a current membership file.
- **Cause:** Those keys are current in the node's ledger, and the first source won. The check against the membership file asked only that the branch contain the
  replacement, which a forged branch can do in its last batch.
- **Fix:** After its start and after an outage of 5 s, a node first asks its peers for a replacement that is included under a checkpoint of the new keys. That restricts it to their branch.
  Preferring the longest chain of changes was rejected, because a forger can copy the changes. So was a checkpoint of the new keys alone: the log node of an approved but
  unrecorded proposal can sign a genuine one, and could then have stalled every restarting node.
  At first the restriction ended when the peer delivered no batches. An independent model-run test of operations lost a write that way, with a sibling that had pruned them.
  It now lasts until the node has the replacement, restarts or follows a recovery. Only keys that could also sign the node a branch can forge the proof.
  A sibling that had pruned the replacement's own header then still proved nothing without its verifier. A ledger now retains that header and its path when it prunes or joins.
  If an earlier release pruned it, the next pruning pass fetches it from the verifier.
  Still open: a node takes the branch if no informed peer of this release answers within 1 s. That has no fix: the node then receives exactly what it would in a network that
  never replaced its log and whose other parties are down, where it must commit. A current membership file prevents it.
- **Cost:** A new peer service. One connection per verifier and sibling at each start and after each outage, and a delay of 1 s if one of them hangs. One more small file in a pruned ledger.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism: the leader retires only a minority of the log keys per trust period, and a node that was down for longer needs a quorum of verifiers. The survey is gone.
- **Test:** `TestLatePartyRefusesTheBranchOfRetiredLogNodes` in `test/simulation/branch_scenarios_test.go`, `TestNoMajorityOfLogNodesRetiresWithinATrustPeriod` in `internal/network/anchor/machine_test.go`, and `TestFallbackSourceCannotServeABranchOfRetiredLogKeys` in `internal/network/relay/fallback_test.go`.
