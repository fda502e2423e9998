# Forty parties

## One 32-core VM

The first attempt, 165 processes with the default 32 scheduler threads each and 20,000 rows loaded at full speed, failed while
loading: nodes fell more than 2 s behind and a commit ended with an unknown outcome. Most CPU time was in the kernel. With
`GOMAXPROCS=2` and 2,000 loaded rows the network is ready in 2.2 s and passes every check with 10,000 connections, but 160
replaying nodes fill the machine at about 1,000 tx/s.

## The question for more machines

Do the log leader's fan-out (40 streams of about 195 bytes per transaction, 3.1 Gbit/s at 50,000 tx/s), the submission budget and
the 100 ms p99 hold for 40 parties at a 30 ms round trip? And does a real power loss, which drops unsynced writes, lose nothing?

The smallest cluster that answers it has the real log and the real number of streams and submitting parties, but not their siblings:
5 log nodes, 40 parties with one replica node and one verifier (the busiest party has three replica nodes), and load generators.

## The answer

It ran on 91 VMs with 400 cores; the generators had 2,500 connections each. The fan-out held up to the 39,000 tx/s that the four
generators reached, where the leader sent about 2.8 Gbit/s, and countersignature lag stayed flat. **The p99 did not hold**: it was
82-136 ms at 1,000 tx/s and 122-305 ms at 10,000. Part of that is the test network, whose tunnels made one SQL statement take
4-10 ms instead of a fraction of one, and an interactive transaction has up to eight. The generator with the slowest reads also had the
worst p99 at every rate. We did not separate that from our own share, which includes up to 7 ms of submission pacing and 10 ms of batch gap.

## What the faults found

The first run with power loss failed its checks. Just after the busiest party's node restarted, it answered commits with a NULL
receipt. The relay server took the newest checkpoint for each 2 MiB group, so a subscriber that stayed one group behind verified and
applied batches, and was fresh enough to accept writes, but never held all the batches under any checkpoint. A thousand faults on
loopback had not shown it, because their load was too light to fill a group. Now a stream finishes one checkpoint before it takes the
next, and a commit waits for a checkpoint that covers it (811870f). An independent review then found the same gap for repeated
idempotency keys and `LEDGER_OUTCOME` (dea94cc). The second run, with the same faults and rate, passed every check.

## The second question

Whose is that p99: the test network's, the generators' or ours, and if ours, which stage's? One VM cannot say, because it cannot replay
50,000 tx/s 160 times.

The run that answers it has a load generator on each replica node's own VM, on other cores than the node's four, and all generators on the same tables
(`bench --worker`, 5441f12). Beside each runs a TCP echo probe to the leader's VM. Replica nodes export their commit latency by stage (c305f86).

### 88 VMs

Five log nodes, 42 replica nodes and 40 verifiers, with a third of the parties each at 20, 30 and 40 ms from the log. Streams were compressed and all
from the leader, with 10 ms between batches. Steps lasted 6 s.

| Offered tx/s | Committed | p50 ms | p99 ms | Generators with a p99 within 100 ms |
|--:|--:|--:|--:|--:|
| 1,000 | 992 | 46 | 68 | 42 |
| 10,000 | 9,856 | 54 | 78 | 41 |
| 25,000 | 24,858 | 60 | 93 | 40 |
| 50,000 | 47,746 | 72 | timeouts | 17 |

So the first run's p99 at low rates came from its generators. The probe's median was within 1 ms of the set round trip, and its p99 4 to 14 ms above it.

At 50,000 tx/s the tail was replay. The two worst VMs reported 1.3 to 2.5 cores of steal time, and fell behind for good. On the busiest party's slowest node, replay took 137 ms
on average, and its two siblings waited for it.

The faults showed four more defects, which ended the run before its checks:

- The leader's link was too full for anyone to catch up ([log-fan-out](log-fan-out.md)).
- A party stalled for about 2 s after its relay lost power (the same entry).
- A node that had been down for 5 s replayed nothing for 13 s, while it tried to copy a snapshot (21a44dd).
- The generator reconnected to a stale node after each refusal, which cost that node two cores of TLS handshakes.

With one replica node per party, this topology has a third of the submitters, so each may submit every 7 ms instead of every 20. And only one party's
commits wait for siblings. Both add directly to the p99, so the last run needs all 165 nodes.

### 165 nodes

The full topology ran on 166 VMs (b23fcd2); `docs/reference/performance.md` has the tables. Throughput, fan-out, lag and durability held, and the p99 did not:
102 ms at 10,000 tx/s, and 171 ms in the best complete run at 50,000. The smaller topology had indeed hidden about 20 ms.

The raw round trip explains only 7 or 8 ms of the tail. The rest is a sum with no single cause. For the parties at 40 ms and 50,000 tx/s, the means beyond the round trip are
an estimated 9 ms of waiting for the submission budget, 31 in the log and the relay, 8 in replay and 8 for the siblings. We did not split the 31 ms further. They contain a batch gap of 7 ms, two or three
tunnel hops inside the log, one inside the party, and syncs of 2.5 ms; with 42 replica nodes and no relay hop they were 16.

Doubling the submission budget lowered the median by 5 ms at 25,000 tx/s, for 7 µs more CPU per transaction at each party node. That is one pair of runs and does not reach the target, so the default stays.

A VM's steal time predicted its tail well. A CPU-bound screening test did not expose it; one that sleeps every millisecond mostly did, but missed the worst VM of this run.

What to try next, in this order:

1. **Leave a slow relay.** A relay that is 300 ms late still counts as healthy, so one bad VM put its whole party seconds behind, although its siblings were almost idle.
2. **Share the submission budget by traffic.** The busiest party's nodes wait the same 20 ms as those with a thirteenth of their load.
3. **Carry the rate over between load windows.** The leader closed 137 batches a second instead of 200, because it underestimates the rate early in each window.
4. **Find out why opening the stores took 7 s** after a power loss with a few million rows written. A node killed on one VM was ready within 2 s.

The first three were followed up on one machine: [a slow relay](read-your-writes.md#a-sibling-that-is-slow), and [the budget and the load windows](ordering-batching.md#sharing-the-submission-budget).

## Flooding

The log limited submissions per second but not their size, so one party could order transactions faster than anyone replays and make all
replicas stale. A fixed rate cannot fix that: a byte of small rows costs far more replay than a byte of large ones. Replica nodes now
report their applied height, and the leader stays within 4 MiB of the faster half of the parties (55533bc). In `test/replica`, a
million flood transactions keep the backlog within that window while honest commits succeed; without the reports the test fails.

With race-detector builds, which replay several times slower, the honest replica still went stale: 4 MiB was about 90,000 tiny
transactions. Each now counts as at least 192 bytes.
