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

It ran on 91 VMs with 400 cores; `docs/performance.md` has the table. The fan-out held up to the 39,000 tx/s that the four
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

## Flooding

The log limited submissions per second but not their size, so one party could order transactions faster than anyone replays and make all
replicas stale. A fixed rate cannot fix that: a byte of small rows costs far more replay than a byte of large ones. Replica nodes now
report their applied height, and the leader stays within 4 MiB of the faster half of the parties (55533bc). In `test/replica`, a
million flood transactions keep the backlog within that window while honest commits succeed; without the reports the test fails.

With race-detector builds, which replay several times slower, the honest replica still went stale: 4 MiB was about 90,000 tiny
transactions. Each now counts as at least 192 bytes.
