# The ledger as the Raft log

## Problem

A Raft write-ahead log beside the ledger would write every batch twice. It would also need snapshots
and compaction, and a party's ledger copy would not suffice to rebuild the log.

## Decision

Raft index equals ledger height and the header holds the term (2cda67d). Only the term and the vote have
their own file. A separate write-ahead log was not built. Three things follow.

- The library starts a term with an entry without data. Deriving that batch on each node would have
  given it the previous timestamp, which after an outage looks like backdating. The leader fills in a
  real empty batch before the entry is stored or sent.
- There is no room for configuration entries, so the voters are a function of the batches. Replacing A
  with D in {A, B, C} is not a single-server change: {A, B} and {C, D} are disjoint majorities. The
  change therefore starts a joint configuration, and the first later batch that does not start a term
  ends it.
- Appends run inside the state machine, into the page cache; only the sync is asynchronous. The
  alternative, a writer goroutine with an in-memory tail, needs a second log tree and membership history.

## Elections

The library's election timer cannot be seeded, so only leaders tick and followers have their own timers.
Simulated time until the next commit, with 3 and 5 nodes, up to 20 ms per message and 10 ms per sync
(median / p99 / maximum, in ms):

| Version | Seeds | First start | Leader loses power |
|---|--:|---|---|
| Random delays; the timeout doubles each term (2ab809a) | 150 | 281 / 1154 / 1984 | 770 / 1758 / 2258 |
| A candidate yields to a rival; doubling starts a term later; surveys report the last voting term | 1000 | 265 / 1110 / 1840 | 763 / 945 / 1156 |
| Also: a pre-vote from the leader itself ends its lease (077356d) | 1000 | 265 / 609 / 701 | not rerun |

The first version missed the 2 s limit. The three changes of the second row were not measured
separately. The guess that they would also fix slow first starts was wrong: what helped was not waiting
out the lease of a leader that had already stepped down.

## Bugs that the simulation found

All were liveness bugs, fixed in 077356d. The tests on real processes passed with each of them.

| Symptom | Cause | Fix |
|---|---|---|
| The same leader was elected and refused forever | With two clock samples it trusted its own, an hour ahead. Its refused batch made its log the longest | Vote requests carry the unconfirmed timestamp; of two contradicting clocks the earlier wins unless it is behind the ledger |
| No candidate met the vote floor | The batch that ends a joint configuration reached only the removed node, which cannot campaign | That batch is not sent to it |
| The second successor of a single log node never started | It knew only the genesis node and itself | The membership file also yields its predecessors |

With those fixes, seeds 1 to 10,000 passed: 273,862 stops, 46,786 restored disks, 33,192 partitions, 4,056
replaced log nodes and 1,324,386 transactions. After the change below, seeds 1 to 1,000 were run again.

## A leader that can send but not receive

The fault suite measured 2.4 s without commits: such a leader's heartbeats renew the leases until the
library's quorum check fires. Simulated time until the next commit, 1,000 seeds, in ms:

| Change, each on top of the previous one | Median | p99 | Maximum |
|---|--:|--:|--:|
| Resign after four unconfirmed rounds, then campaign | 1181 | 1825 | 2904 |
| Announce the resignation instead of campaigning, because the others yielded to that campaign | 1030 | 1811 | 2045 |
| Followers ignore its appends that arrive after the resignation | 1026 | 1181 | 1270 |
