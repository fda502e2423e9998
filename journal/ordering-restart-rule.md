# Restarting a log node whose disk may be old

## Problem

Raft assumes that a disk never goes back in time. With the restart rule weakened, the simulation
reproduces four failures: two leaders in one term, a deposed leader that regains a quorum, a failed
assertion on the first heartbeat, and, if hearing from a majority is deemed enough, a leader without a
saved batch.

## Options

| Option | Result |
|---|---|
| Trust the disk | Random schedules lost saved batches at the eleventh seed |
| Wait for a majority of the others | Lost a saved batch in the delayed-append schedule on five nodes |
| Always wait for all others | Safe, but one dead node blocks every restart, and each restart deposes the leader. Kept for a log without a leader |
| Rejoin as a learner under a new Raft ID | The first plan; not built. Each restart would put configuration entries into the ledger, which is the Raft log, or need a second replicated log |
| Wait for a fence batch | Chosen. It costs one empty batch and no format |

## Why a fence is enough

The recovering node R sends a random incarnation number. The leader of term T answers with a height that
it has not yet appended: the fence. R stays silent until it holds a checkpoint over that batch, so a
majority Q without R acknowledged it after R started.

- No leader of a term above T existed when R started. One of its voters is in Q and would have refused.
- A campaign above T that holds a forgotten vote of R began before the fence existed. Its log is older
  than that of every member of Q, and it needs the vote of one.
- All that R acknowledged in T lies below the fence, and R holds it again.
- R resumes in T or later with its vote spent, so it helps no earlier term.

Several reverts follow by induction, as long as a minority is affected at a time. This is an argument and
a simulation result, not a machine-checked proof.

## Refinements of the survey

These came from reasoning about the code before it ran.

- One round of answers is not enough if two of five nodes revert. A batch can travel from a node that has
  yet to answer to one that has answered, before the former loses its disk. A new round therefore starts
  whenever an answer shows a new incarnation.
- The newest reported log can end in unsynced batches and lose them. A node with an unmet vote floor keeps
  surveying and lowers the floor.
- The library sends vote requests before the candidate's term is durable. They are held until the sync.

## The high-water mark

With three nodes and one down, a process restart of a second would wait for the third. A mark in tmpfs
avoids that for one `pwrite` per sync. A mark left on a machine from which the node has moved would
vouch for the old disk there, so marks expire after 10 minutes.
