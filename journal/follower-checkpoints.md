# Checkpoints at the followers, and the leader's packets

## Problem

Parties get their batches from followers, and a follower got each checkpoint from the leader. So a commit passed the leader's links three times after its append, and those were the slowest.

## Decision

Each node sends its signatures to the followers too. Mean time from the append to a follower's checkpoint, and the leader's messages per batch, in the simulation with up to 4 ms per message and per sync:

| Log nodes | Without shares | With shares | With one node of the previous release |
|--:|---|---|--:|
| 3 | 8.1 ms; 8.4 messages | 5.8 ms; 6.1 | 8.2 ms |
| 5 | 9.0 ms; 17.2 messages | 6.9 ms; 12.1 | 7.3 ms |

On real processes, with five log nodes 6 ms apart, nine parties and 500 tx/s on a loaded VM, in three alternating runs of one commit with and without shares:

| Mean, ms | Without | With |
|---|---|---|
| From the batch's arrival at a follower to its checkpoint | 9.1; 8.8; 10.6 | 4.1; 4.6; 5.1 |
| Whole commit | 18.6; 17.9; 22.5 | 13.2; 15.8; 18.6 |

At forty parties the time from the append to a follower's checkpoint fell from 15.8 to 9.6 ms. That run had other machines and also [another leader](leader-choice.md).

## Safety

A majority's signatures seemed to be enough wherever they meet. Three conditions were missing. Without each one, a schedule of the simulation fails.

| Without | Failure |
|---|---|
| No shares in a joint configuration | The leader and the removed node formed a checkpoint that no new majority had synced. 400 random schedules did not find this |
| Heartbeats wait for the shared height | The leader confirmed a height below a follower's checkpoint |
| Discarding shares at each answer to a recovery | The leader and a follower sign, both lose their disks, and the log recovers without the batch. A third node then gets the delayed batch and completes a fork. Discarding the stored shares is not enough, because they can be delayed too |

With them, 3,000 seeds passed: 81,294 stops, 14,042 restored disks and 1,288 replaced log nodes.

A follower could do without the leader's signature, and so not wait for its disk. But the leader would then not know which checkpoints can exist, and a leader of the previous release would send false heartbeats.

### Stalled followers

Waiting for the shared height stopped the heartbeats when the disks of most followers stalled, although no checkpoint could exist. Each follower now answers a heartbeat with the height up to which it may have signed, and the
leader publishes a heartbeat once the answers leave too few signers for a higher checkpoint. A restarted follower reports its whole log, because it has forgotten what it signed. Two unused fields of the Raft heartbeat carry this, so no revision is needed.
With two of two, or three of four, followers stalled for 4 s, the simulated leader published no heartbeat before, and now five a second. A silent follower may have signed, so one dead and one stalled follower of two still stop them.

## The leader's packets

With 117 emulated origins at 15,000 tx/s, the leader received 16,566 TCP segments per second and sent 11,399, against 17,680 and 12,170 without shares. About 13,000 are submissions and 8,000
their acknowledgements. A profile has 30% of its CPU time in reading them and 23% in waking threads; the state machine takes 19%.

| Way to fewer packets | Verdict |
|---|---|
| Progress reports after 1 MiB instead of 256 KiB, beside a submission, and mostly without an answer | Built. At 27 MB/s, 120 nodes sent 12,000 a second and got as many answers (arithmetic; emulated origins send none) |
| Delay the acknowledgements | Not built. There are already only 0.6 per submission, and Linux acknowledges every second small segment |
| A lower `submissions_per_second` | Needs no code. Going from 18,000 to 6,000 shortened ordering by about 2 ms, but lengthens the wait at the origin by about 7 |
| Collect submissions at the followers, or at one node of each party | Not built. It would cut them to a third or less, but adds a hop through a machine that is slower than the chosen leader |

At forty parties the leader's machine still spends 1.9 of its four cores on packets, and a commit 9 ms on its way in and out.
