# A node that missed a log replacement can take a branch that the retired keys signed

- **Status:** open
- **Severity:** wrong answer
- **Found by:** the project's own review. It is reproduced in a unit test only.
- **Symptom:** A dishonest verifier that also holds a majority of retired log keys serves a forged branch to a node that was down during their
  replacement. The node appends it. That source gives no heartbeats, so the node stays stale.
- **Cause:** Those keys are current in the node's ledger. It asks its own party first, and then the other verifiers in random order.
- **Fix:** Not attempted. No complete fix exists: a node that reaches no honest peer cannot tell this branch from a ledger without the
  replacement. A current membership file prevents it. The next thing to try is to ask all reachable peers for their quorum changes first, and to
  prefer the sources with the longest chain that the node's administration keys approve.
- **Cost:** None.
- **Test:** The expected failure `TestLateNodePrefersTheBranchThatRetiredItsLogKeys` in `internal/network/relay/fallback_test.go`.
