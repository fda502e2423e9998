# A false heartbeat makes a stale node omit its label

- **Status:** partly fixed
- **Severity:** wrong answer
- **Found by:** the project's own review.
- **Symptom:** One log node or sibling that kept confirming an old height kept a node fresh without later commits. With a high term it also stayed the node's source, although the node reached the real leader. Reproduced in package tests; the product's nodes send no such heartbeats.
- **Cause:** A heartbeat is an unsigned claim that no higher checkpoint exists, and any source's claim counted.
- **Fix:** A node records when it first saw each checkpoint of its current log keys, from any source. A heartbeat that contradicts one counts neither for freshness nor for its source's health.
  From format version 4 on, a heartbeat also needs [a log majority's signatures over the node's nonce](../signed-heartbeats.md). A sibling, a follower, or a leader whose followers have its checkpoints then gains at most 1.5 s.
  A checkpoint that a verifier learns from another party's gossip, and that a heartbeat denies, also counts, at the verifier and at each sibling that polls it. That covers a lying majority, a leader that commits with one half of
  its followers and signs with the other, and unsigned heartbeats. The verifier does not fetch the withheld batches: after a rollback they are one side of a fork, which its probe is about to prove.
- **Remainder:** The log lies, and the node is also cut off from every honest node that has the checkpoint, or its party's verifier is down. The node then receives exactly the messages of a run in which the log is honest and idle and
  the other nodes are down. There it must stay fresh and commit, because a node is [available](../../docs/reference/guarantees.md) whatever happens to its siblings and to other parties. No protocol tells the two runs apart, so a fix has to give up that guarantee.
- **Cost:** At most one more checkpoint verification per heartbeat, and one of a majority's signatures.
- **Test:** `TestNodeThatReachesOnlyALyingSourceBecomesStale`, `TestFollowersRefuseToSign`, `TestHeartbeatBelowAKnownCheckpointMakesNoNodeFresh`, `TestOnlyACheckpointOfCurrentLogKeysRefutesAHeartbeat` and the expected failure `TestNodeThatReachesOnlyALyingMajorityBecomesStale` in `internal/network/relay`. `TestCheckpointFromAnotherPartyMakesTheSiblingsStale` there and `TestWithheldCommitMakesAPartyStale` in `test/tamper` cover the gossip.
