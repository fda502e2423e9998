# Verifier gossip and detection

## Problem

Sending every countersignature to every verifier costs each one 39 signature checks per interval at 40 parties, and far more while a peer catches up.
Sending only the newest is cheap, but verifiers at different heights then never hold a quorum for the same statement.

## Decision

Each message has the sender's newest signature and asks for one target interval, which a quorum is known to have reached, and for disputed ones. A statement covers all
earlier heights, so that is enough. The interval per peer is 25 ms times the number of parties, at most 1 s, so a verifier starts at most 40 exchanges a second up to
40 parties. Beyond that the rate grows linearly, because every pair must still compare checkpoints each second. Broadcast and epidemic gossip were not built.

The target has no timeout. With one, a party that claims great heights could keep moving it past the honest verifiers that lag.

Whole verifier process, percent of one core, one run of 15 s on a loaded 8-core VM:

| Parties | Idle | 20 commits/s |
|--:|--:|--:|
| 3 | 0.8 | 4.9 |
| 40 | 0.7 | 6.2 |

## Nodes with different memberships

Gossip needs keys that both sides know, and a fork can separate exactly those. The options were to let the TLS certificate carry a chain of
key changes and admit its key to every service, to install the longer chain as the membership, or to add one service that any key may reach.
The first gives rows to a key that a party approved and never recorded. The second lets retired administration keys forge a membership. The third
was built: the comparison carries only documents that authenticate themselves.

The first plan only pulled from members' addresses, so that no foreign key could deliver anything. That misses a party admitted on one branch, and
a node whose peers have all moved, so the listener also accepts documents from a key that its own administration keys approve.

The branch that replaced a log node cannot stop its writes on the other branch's checkpoint: a retired key and one current key, a minority, signed it.
It raises `retired_key_fork`, and the other branch raises `fork` and stops.

## Time until every party node has the alarm

From `go test ./test/tamper -v` on the same VM, with load averages of 15 to 43. Ranges cover one to four runs.

| Case | Load | Seconds |
|---|---|--:|
| Altered, dropped, reordered or rolled back | About 6,000 commits/s | 0.06-0.10 |
| Split view, from the end of the partition | Up to 4,800 commits/s | 0.03-0.10 |
| 20/20 fork, 80 nodes polled one after another | About 120 commits/s | 2.4 |
| Fork, from the start of two verifiers with empty disks and 150,000 submissions to replay | None | 4.2, and 0.5 after 58e8adb on a less loaded machine |
| Lying verifier, from its start | Up to 5,600 commits/s | 0.1-1.3 |
| Rollback known only from a receipt, proved by a probe | None | 1.2-1.3 |
| `withheld` (3 s of it is the timeout) | None | 4.5-4.6 |
| Backdating (5 s of it is the permitted skew) | Light | 5.5 |

## Mistakes found by rereading

- A verifier in a long catch-up reported only the checkpoint that its ledger had reached, so a fork stayed hidden until the download ended. It now reports the
  checkpoint that it is approaching (58e8adb).
- The next header helps decide where an interval ends. Two honest verifiers on different branches can therefore sign different intervals with the same log
  root at the last common height. That counted as a dispute. For the same reason, fork recovery also abandons the interval that ends exactly at that height.
- Comparing timestamps with the verifier's own clock alone would blame the log for the verifier's clock, and comparing with signed submission times alone would let one party
  frame the log. The alarm needs most parties' clocks to agree.
- Storing "forked" as a flag would let retired log keys stop a node for good while it catches up from genesis. The verdict is recomputed for each new membership.
