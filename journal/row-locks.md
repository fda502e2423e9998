# Locks across nodes

## Problem

`NOWAIT` and `SKIP LOCKED` promised to respect every lock of every node, but locks are local. Until 2eb96b3 the log leader polled all replica nodes for the hashes of their locked rows
at each such statement. Hashes have no order and no ranges, and a poll tells a dishonest node when to lock, so the leader also probed at random times. That caused 25 bugs, 13 of them in fixes.
Four stayed open, and [one](bugs/frequent-locks-add-up-to-claim-timeout.md) showed that the two promises, exclusion and a bounded wait, could not both hold.

## Decision

The leader's lease table is the only lock table across nodes. Polls, reports, probes and the three lock budgets are deleted, which removes about 350 lines net.

| Question | Rejected | Chosen |
|---|---|---|
| More than 4,096 rows | Ignore the rest, which returns a locked row | Lock the table on that node, which refuses a free row |
| A party that takes a row again and again | Grant the row despite its lock after 30 s | Reserve it, so that the holder cannot take it again. The wait is up to 62 s, but no row has two holders |
| A `NOWAIT` of several rows | Grant the free ones, and release them on failure. That restarted their counts | All or none at the leader, and all rows are reserved |
| Who can abuse a reservation? | An open-ended one: a party could keep it by asking for a row that an accomplice holds | It ends after 32 s, and goes to the oldest refusal |

The plan also had tables that opt in to a lease for every locking read and write. That is not built. It needs shared leases, a table lease and a schema option, and
an application gets the same exclusion today by writing `NOWAIT` or `SKIP LOCKED` in each transaction that takes part.

## Measurement

Fifty autocommit `NOWAIT` statements at a party 30 ms from the log, while another is 100 ms away, in two alternating runs:

| | Per statement |
|---|--:|
| 2eb96b3 | 134, 134 ms |
| Leases only | 32, 32 ms |

Each replica node also sent the leader a report every 250 ms while its locks changed, in any workload. The effect of removing those was not measured by itself.
