# A false heartbeat makes a stale node omit its label

- **Status:** partly fixed
- **Severity:** wrong answer
- **Found by:** the project's own review.
- **Symptom:** One log node or sibling that kept confirming an old height kept a node fresh without later commits. With a high term it also stayed the node's source, although the node reached the real leader. Reproduced in package tests; the product's nodes send no such heartbeats.
- **Cause:** A heartbeat is an unsigned claim that no higher checkpoint exists, and any source's claim counted.
- **Fix:** A node records when it first saw each checkpoint of its current log keys, from any source. A heartbeat that contradicts one counts neither for freshness nor for its source's health.
  Still open: a node that gets no newer checkpoint from any source believes the heartbeat, as does any node until that checkpoint arrives. Three designs were rejected.
  The leader's signature only authenticates the false claim. A majority's signatures fail against one lying leader, which commits with one half of its followers and confirms the old height with the other.
  Confirmation by every sibling would work, but a node could then not commit while one is down. To the node, that case and the lie are the same messages, so no protocol keeps both guarantees.
  That excludes only a complete fix. The first design would stop a lying sibling, and the second a lying log node without followers; neither was implemented.
- **Cost:** At most one more checkpoint verification per heartbeat. No protocol change.
- **Test:** `TestHeartbeatBelowAKnownCheckpointMakesNoNodeFresh`, `TestOnlyACheckpointOfCurrentLogKeysRefutesAHeartbeat` and the expected failure `TestNodeThatReachesOnlyALyingSourceBecomesStale` in `internal/network/relay/refutation_test.go`.
