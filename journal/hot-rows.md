# Read-modify-write on hot rows: leases or backoff

[Contention scheduling](contention.md) has since replaced these row leases.

A row allows one `SELECT ... FOR UPDATE` then `UPDATE` per commit round trip. Every other contender in that time aborts, and
so does the winner if a blind or deferred write lands first. We built both remedies.

- **Backoff at the origin** (commit 6e3b3c8, removed by the next one). Per row, wait a random part of a window that doubles
  with each abort and shrinks by a tenth with each commit. No messages.
- **Advisory leases** at the log leader (`internal/network/lease`). Exclusive leases go round-robin over parties. Single-statement writers
  share a lease, and only on rows that the leader has announced as contended; without that they abort every holder. The leader
  passes a lease on when it sees the holder's transaction in a batch, one round trip before the holder could release it.

`vinterdb dev --parties 8 --replicas 1 --round-trip R`, then `vinterdb bench --workload hot-prices --rate 500 --connections 256`
for 10 s with two FOR UPDATE clients per party. One run each on a 32-core VM.

| Round trip | Design | FOR UPDATE commits/s | Their aborts | Their p99 ms | Commits per party | Single-statement p50 / p99 ms |
|--:|---|--:|--:|--:|---|--:|
| 0 | Backoff | 118 | 18.8% | 3,080 | 77-197 | 19 / 43 |
| 0 | Leases | 343 | 1.6% | 340 | 387-454 | 21 / 61 |
| 30 ms | Backoff | 34 | 43.1% | 5,374 | 20-77 | 61 / 127 |
| 30 ms | Leases | 113 | 4.7% | 1,098 | 127-157 | 56 / 186 |

Leases give three times the commits and an even share, so they stay. They cost single-statement writers of the same rows about
45% at p99. Backoff cannot reach the 5% target at all, because waiting does not stop other parties' relative updates.

We attribute the aborts that remain to the first conflict on each row, which is what marks it as contended. Leasing every
FOR UPDATE would remove them and add a round trip to each uncontended one; we did not try that.
These runs forgot a row's contention after 10 s. The lifetime is now 30 s, so that fewer rows have to be learned again.

[Write slots and column locks](contention.md) have since replaced the shared leases and the announcements.
