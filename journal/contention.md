# Contention at wide-area distances

With 8 parties at a 30 ms round trip (L = 35 ms), a price that changed 100 times a second aborted 98% of its readers, and plain SELECT
followed by UPDATE aborted half the time at 15 a second. [Row leases](hot-rows.md) helped only `FOR UPDATE`.
[The manual](../docs/guide/contention.md) describes the result.

## Before and after

`scripts/contention.py`, at 7f83ec2 and before at f674e1a, three runs of 10 s on a 32-core VM: 8 parties with one replica node each, a 30 ms round trip, and L = 35 ms.
An uncontended commit beside the one-price scenarios has a p99 of 37-44 ms.

| Scenario | Operation | Commits/s | Aborts | p99 ms | Before: aborts | Before: p99 ms |
|---|---|--:|--:|--:|--:|--:|
| `read`: one price, set 100 times a second | Read it and insert an order | 99-104 | 0% | 79-81 | 97-99% | About 10,000 |
| | Set it | 99-104 | 0% | 94-96 | 0% | 41-52 |
| `lookup`: the same price | `INSERT ... SELECT` | 95-102 | 0% | 38 | 75-76% | About 10,000 |
| `update`: one row | Plain SELECT, then UPDATE | 12-14 | 0% | 190-383 | 48-56% | 224-295 |
| `overload`: the same by 96 clients | 29-30 commits for each party | 24 | 0-2.4% | Timeout | 99% | Timeout |
| `tpcc`: 8 warehouses, 300 customers per district | Writing transactions | 2,091-2,200 | 5-8% | 881-905 | 8-9%, at 1,379-1,462/s | 1,044-1,237 |
| `mixed`: Zipf prices beside `trade` at 20,000 tx/s | Read a price and insert an order | 91-98 | 6-8% | 135-164 | | |
| | Plain SELECT, then UPDATE | 14-16 | 19-21% | 226-291 | | |
| | Set a price | 991-1,000 | 0% | 118-128 | | |
| | Make an offer | About 4,000 | 0% | 69-84 | | |

## Each mechanism alone

Abort rates of three runs, with the other mechanisms compiled out. The VM's host was oversubscribed, and L varied from 40 to 340 ms. So there are
no valid latencies, and only large differences count.

| Mechanism | L in ms | `read` | `update` | `aggregate` | `tpcc`, 80 clients per warehouse |
|---|--:|--:|--:|--:|--:|
| None | 40-105 | 98-100% | 51-94% | 31-53% | 71-73% |
| Write slots | 40-97 | 0.4-9% | 66-95% | 0-6% | |
| Locks and leases | 48-69 | 99% | 0% | 42-53% | 1-4% |
| Waits for pending commits, and early aborts | 50-64 | 98-100% | 74-86% | 34-41% | 72-74% |
| Retries in the server | 128-272 | 100% | 89-94% | 16-22% | |
| All | 114-340 | 29-79% | 0-2% | 0-14% | 1-3% |

Slots and locks do nearly all the work. We expected the waits for pending commits to help TPC-C by themselves, but all waiters then read the same value.
The last row shows that slots stop working once L approaches their longest period of 150 ms.

## Readers of a hot column

| Option | Result |
|---|---|
| Read and write leases in turn | Not built. Each side pays a round trip more. The earlier shared write leases show the cost: blind writers had a p50 of 117 ms with 4 parties |
| Slots timed by each origin, without the leader | Not built. It needs no format change, but one late writer aborts every reader of its period. At five writes a period, 1% of late writes would cause 5% aborts |
| Slots held by the leader | Chosen. Writers' jitter does not matter. A held submission would be rejected once a later one of its node is accepted, so it needs a second sequence, in format version 2 |

The leader announces each slot's height and the next period, so readers compare only their own clock readings. The period follows the readers'
measured time from read to outcome, because a constant that fits 30 ms is useless at 60 ms and wasteful on one site.

Announcements of contended rows were removed. Every node sees every abort with its body, so all derive the same columns from the ledger.
Nothing renews a mark while slots work, so a hot column causes a few aborts every 30 s.

## Waiting inside a statement

The label of a result precedes its rows, and a scan cannot change its snapshot. So a statement first runs, and is undone and restarted if it has to wait.
That also yields all of its rows for one lease request. The random serial model found that the undo must reset the index of written rows, which
caches the reads that it has recorded.

## TPC-C

The first release leased whole rows at the leader. We did not isolate its cost, but locks are now per column and local first, and a warehouse
at one node made no lease request at all. Two further causes showed only in the aborts by table:

| Cause | Before | After |
|---|---|---|
| A delivery waited for the oldest order, and then read the next one without its lock | 47% of deliveries aborted | None: `FOR UPDATE` selects its rows again after a wait |
| With a warehouse on three nodes, the oldest order is a new row each time, and never marked | 98 writes/s, 9.5% aborts | 160 writes/s, 4.3%: the statement itself earns leases |

These are single runs on a busy 8-core machine. Leaving a lease at its node until another asks was not built, because local locks cover its main case.
It may help the three-node case, where a delivery still spends a round trip on the lease of a deleted row.

## Remaining aborts

With 2,000 Zipf prices and a hot set that moves every 5 s, 6-8% of readers and about 20% of plain read-modify-writes abort. We attribute them to
each row's first conflict. Marking a whole column would remove those, but would also slow `trade`'s offers, whose asks conflict on ever new rows.

## Faults found

The fault suite found that a retried INSERT of several rows left its row count in pooled state, and so added rows to another connection's INSERT.
It also catches three defects that were planted in the server: a retry without the checksum, a schema command without its reads, and an
idempotency key that ends with an empty transaction. The second needs the default 15 faults; a run of one missed it.

## A distant reader

A slot's period was at most 150 ms, so a party 200 ms from the log never committed an order at a price that keeps changing. Raising the limit would have let one party delay every blind write by 300 ms.
Instead the leader inserts a long period for such readers, for at most half of the time, and they wait for it. The existing reports request it, so no message is new.

Four parties, three at 30 ms, set one price 100 times a second and order 100 times a second. Single runs of 15 s, with p99s in ms over all parties:

| Fourth party | Orders: aborts | Timed out | p99 | Price updates: p99 | Uncontended: p99 |
|---|--:|--:|--:|--:|--:|
| 200 ms, before | 62% | 229 | 10,289 | 342 | 240 |
| 200 ms | 0% | 0 | 733 | 481 | 240 |
| 250 ms | 0% | 0 | 893 | 565 | 289 |

The readers meet their target of four times the distant party's latency. The writers miss theirs of 1.5 times: the distant party's own writes wait for a long period and then need a round trip.

No schedule can meet that target. A distant reader is exposed at the leader for its round trip of 200, so a write that arrives just then waits as long, and a distant one takes at least 440, or 1.8 times that latency.

Rarer long periods do not help either. A reader's p99 of four times its latency needs one of 225 every 700, so 15% of the distant party's writes exceed 1.5 times that latency. They are 1% of all writes only if that party sends under 7% of them.
