# Signed heartbeats

## Problem

A heartbeat claims that no higher checkpoint existed at some time, and only TLS authenticated it. So one lying sibling or log node
[kept a node fresh](bugs/false-heartbeat-hides-staleness.md) for as long as that node learned no newer checkpoint.

## Options

Only the last was built; the others fail on paper.

| Option | Failure |
|---|---|
| A majority signs the log head | The source repeats the signed heartbeat with a new time |
| It also signs a round number, and a node counts each once | The source collects the rounds of an idle hour, and hands them out later. A restarted node has no last number |
| It signs the leader's wall time | Freshness would compare two clocks, which [it must not](freshness.md) |
| Each node asks a majority itself | 160 nodes poll five log nodes, and a node behind its sibling is never fresh |
| A majority signs the root of a tree over the subscribers' nonces | One signature per log node and round, for any number of subscribers. A node's poll carries its siblings' nonces, so they use the same proof |

The signatures are collected after the Raft round, on their own connections, and not within it. That adds one round trip between log nodes to a heartbeat, and four
messages per round to the leader. In return the consensus state machine is unchanged, and the tree and the signing run outside its mutex.

A nonce is older than its heartbeat: by one round if the node polls the leader, and by two through a sibling. Counting staleness from the nonce would
leave 1.6 s instead of 2 for an election. So the unsigned time still counts, up to 1 s after the nonce, and a liar gains that second.

A source could deny that it supports signatures, so the ledger's format version requires them, not the connection's revision.
While a batch replaces a log node, a majority of the old or of the new nodes may sign. Either alone can be unavailable while the log is idle.

## What remains

A follower signs no height below its own checkpoint of 500 ms ago. A leader can still commit with one half of its followers and sign with the other.
Only Byzantine quorums would stop that. The verifiers' gossip [detects it](bugs/false-heartbeat-hides-staleness.md) afterwards.
