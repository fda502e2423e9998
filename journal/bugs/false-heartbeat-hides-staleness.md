# A false heartbeat makes a stale node omit its label

- **Status:** partly fixed
- **Severity:** wrong answer
- **Found by:** the project's own review.
- **Symptom:** One log node or sibling that kept confirming an old height kept a node fresh without later commits. With a high term it also stayed the node's source, although the node reached the real leader. Reproduced in package tests; the product's nodes send no such heartbeats.
- **Cause:** A heartbeat is an unsigned claim that no higher checkpoint exists, and any source's claim counted.
- **Fix:** A node records when it first saw each checkpoint of its current log keys, from any source. A heartbeat that contradicts one counts neither for freshness nor for its source's health.
  From format version 4 on, a heartbeat also needs [a log majority's signatures over the node's nonce](../signed-heartbeats.md). A sibling, a follower, or a leader whose followers have its checkpoints then gains at most 1.5 s.
  Still open: a lying majority, and one lying leader that commits with one half of its followers and has the other half sign the old height.
  Confirmation by every sibling would work, but a node could then not commit while one is down. To the node, that case and the lie are the same messages, so no protocol keeps both guarantees.
- **Cost:** At most one more checkpoint verification per heartbeat, and one of a majority's signatures.
- **Test:** `TestNodeThatReachesOnlyALyingSourceBecomesStale`, `TestFollowersRefuseToSign`, `TestHeartbeatBelowAKnownCheckpointMakesNoNodeFresh`, `TestOnlyACheckpointOfCurrentLogKeysRefutesAHeartbeat` and the expected failure `TestNodeThatReachesOnlyALyingMajorityBecomesStale` in `internal/network/relay`.
