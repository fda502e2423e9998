# A quorum of an earlier membership could roll every party back

- **Status:** fixed
- **Severity:** lost data
- **Found by:** an independent model-run test of backup, upgrade, membership and recovery.
- **Symptom:** A founder that had admitted two parties submitted a recovery with its own approval alone, and both discarded countersigned rows without
  an alarm.
- **Cause:** A node verified the approvals against the chain that came with the recovery, and never compared that chain with its own.
- **Fix:** The chain must contain the node's newest quorum change, or a quorum of that membership must supersede it in a signed authorization. See
  [recovery-authority](../recovery-authority.md).
- **Cost:** Abandoning a recorded proposal needs `--supersede`. The recovery file has version 2, peers exchange one more kind of notice, and earlier
  releases cannot read a new `recover-fork` proposal.
- **Later:** [Anchors](../trust-anchors.md) replaced this mechanism.
- **Test:** `TestBranchWithoutTheCurrentQuorumStopsNoNode` in `internal/network/anchor/machine_test.go`.
