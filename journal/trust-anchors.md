# Branch IDs, anchors and the trust period

## Problem

Each node [inferred from its peers](recovery-authority.md) which recovery to follow. Four rounds of fixes added expiry, supersession, dated statements and surveys,
and seven bugs stayed open, three with wrong answers. All had one cause: an empty or late node has no fact from which to infer.

## Decision

Each party's operator signs an anchor, and nothing else moves that party's nodes. Writes wait for the new branch's first quorum statement. The leader limits how fast log keys retire,
and a node that was down for longer than that period needs a quorum of verifiers. [The states and invariants](../docs/internals/verification.md#recovery-from-a-fork) are in the manual.

The period counts from checkpointed batches, not countersigned ones, because availability matters more: commits must not depend on verifiers. So a party that is cut off together with a
replaced log keeps writing there until it meets a peer of the new branch.

## Departures from the specification

These were decided by analysis; only the chosen option was built.

| Specified | Built | Reason |
|---|---|---|
| A counter orders anchors, and two with one counter stop a node | The time of issue, raised above the previous anchor's | An operator who runs the command on two partitioned nodes would have stopped the party |
| A following sibling confirms a node | No such confirmation. The record beside the key keeps the end of the period | An empty `data_dir` then needs nobody, and a revoked sibling's key can confirm nothing. A node that lost both waits for a quorum of verifiers |
| The genesis file is an expired anchor | The key file states when it was created, which starts a period | No key of a membership was retired before all its keys existed. A new network would otherwise have needed a quorum of verifiers for its first commit |
| The leader appends an empty batch each hour | A heartbeat that a log majority signed renews the period | It proves the same, and changes no consensus code. Under version 3, whose heartbeats are unsigned, an idle node asks the verifiers from the middle of its period on |
| A batch that replaces too many log nodes is invalid | The leader refuses the proposal | The threat is keys that leak after their retirement. Breaking the limit takes a quorum and the leader. Validity would have needed each change's time in pruned ledgers and join points, and could not cover version 3 |
| Fewer than half of the log nodes per period | No recent membership loses a majority | That is the property on which the period rests. It also allows replacing a successor again |
| An unconfirmed verifier answers with its last confirmed checkpoint | It answers with its newest, in the existing comparison | A later checkpoint can only make a confirmation harder, and verifiers of the previous release can answer |
| An anchor's time starts the period | Only the time at which a ready node printed the history does | A recovery that is installed a month late says nothing about today's log keys |
| A contradicted unconfirmed node discards its batches; a same-branch anchor stops a following one | Both roll back for an anchor, and only then | A node that discards by itself races with the retired log again. The rollback saves what it removes |
| The anchor replaces the membership file | The file stays, to name an added key | Log nodes have no administration key, and released procedures use the file. An anchor outranks it |
| A quorum of the node's members stops it | A majority of its administration keys | With 27 approvals of 40, a recovery would not have stopped the nodes whose abandoned branch had admitted a 41st party |
| Version 4 only | Every version | Anchors are outside the ledger, so a network of version 3 gets the same procedure with `recover_fork`, and no old code stays |

Handshakes carry the branch ID only between nodes of this release. The proof of a log node's successor stays, because a node with an old disk needs it to find the log,
but it no longer restricts what a party node accepts. So it needs no header, and a pruned ledger keeps none for it. That also removed a survey of all verifiers, with a wait of up to 1 s, from each start and from the end of each outage.

A node that an anchor moves to a branch without its key rotation picks the earlier key from its key file. That replaced the command that rewrote the file, and its guard against unused recoveries.

## Measurements

Seconds until `vinterdb dev` (3 parties, 15 nodes, memory-backed disk) has every node ready. Medians and ranges of 9 alternating runs, on 10 cores that other work shared.

| | Before anchors | With anchors |
|---|--:|--:|
| New network | 0.34 (0.29 to 0.46) | 0.33 (0.24 to 0.53) |
| Resumed directory | 0.40 (0.29 to 0.46) | 0.40 (0.24 to 0.46) |
| Resumed, with every node unconfirmed | | 0.42 (0.31 to 0.47) |

The commit path reads one pointer and the clock where it locked a mutex.

The code did not shrink, although the estimate was 1,700 fewer lines: 1,844 went and 1,908 came, without tests. `integrity` fell from 2,637 to 2,089 lines, and the state machine has 690.
The estimate left out the trust period, the files and the command, and assumed that no proof of a successor would remain.

## Wrong guesses

- The record's log keys seemed enough for an empty node. But a lower-ranked sibling may serve batches under older keys, as it must while it catches up, and a misled one would have passed
  its ledger on. A node is therefore not following until its ledger has the newest quorum change that it knows.
- A statement's signers seemed the right test for "a quorum of my members". Retired administration keys can forge a chain that ends with today's keys and the forger's verifiers.
  The approvals of the change itself are counted instead.
- That test first ran once, on receipt. A sole founder could then have stopped any node that was still catching up from the genesis file. It now runs again as the membership advances.
- The shipped systemd units make the key's directory read-only. Hence the subdirectory `trust`, and a second copy in `data_dir` for units that lack it.
- A party that waits on a branch without a quorum accepts no write, so its reads seemed safe. The simulation showed that they carry that branch's heights, which the real ledger fills differently.
  They are labeled stale, and the manual says so. Holding back replay would fix it, but the node's relay and SQL port both depend on replay.
