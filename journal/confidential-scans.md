# Confidential scans

The target is a million confidential rows a second on 4 cores. [Earlier runs](confidential-sql.md#a-readers-scan) missed it on a busy machine, with one column.
`BenchmarkScan` in `test/confidential` now measures node processes with six writers, new random rows and checked results. **It is still missed,** at 0.62 to 0.81 million for one column.

## The limit

Each payload has its own key, so no step can be shared between rows. `BenchmarkPayload` on one core of the AMD EPYC VM takes 0.35 µs to unwrap the key, 0.95 µs for the four SHA-512 compressions of the derivation, and 0.55 µs for AES-GCM with its set-up.
The payload's SHA-256 adds about 0.15 µs, going by the profile. These 2.0 µs allow 1.5 million rows a second on three workers, and the one-column scan is within 1.8 to 2.4 times that limit.

Shares of a replica node's CPU time for `SUM(price)` over a million rows, on a busy Xeon:

| Part | Before | After |
|---|--:|--:|
| Key derivation | 28% | 32% |
| Set-up of AES-GCM, two thirds of it the allocation of 1,280 bytes | 17% | 16% |
| Decryption, and sweeping the garbage | 6% | 6% |
| Unwrapping | 7% | 8% |
| SHA-256 of the payload | 4% | 5% |
| Finding and copying the payload | 9% | 3% |
| Reading the row | 7% | 7% |
| Everything else, in parts of under 3% | 22% | 23% |

The node used 2.9 to 3.0 cores, so the workers rarely wait.

## What changed

- **The read window keeps the next index entries.** Each row took the index's mutex, changed the file's reference count and made two binary searches, and the workers contended for the first two. The profile shows a gain of 6%.
- **A bit filter precedes the journal of erasures.** After any erasure, each row took that mutex two or three times. Only the last row below includes this change, and it was not timed by itself.

Million rows a second in three alternating runs, on an otherwise idle VM whose host was busy:

| Scan | Before | After |
|---|---|---|
| One column | 0.54; 0.55; 0.65 | 0.66; 0.63; 0.66 |
| Four columns | 0.58; 0.49; 0.56 | 0.54; 0.50; 0.49 |
| A third readable | 1.09; 1.32; 1.46 | 1.64; 1.30; 1.29 |
| After updates and an erasure | 0.45; 0.45; 0.43 | 0.57; 0.54; 0.45 |

The gains are about as large as the noise, and four columns show none.

## A fourth worker

The commit "Try scan workers on every core" also gives a turn to the core that [stays free](../docs/internals/overload.md#turns) for Go's network poller. Three alternating runs on another such VM, whose host delayed the runs with three workers more:

| | Three workers | Four workers |
|---|---|---|
| One column, million rows a second | 0.62; 0.81; 0.72 | 1.03; 0.93; 1.00 |
| Four columns | 0.56; 0.69; 0.65 | 0.85; 0.84; 0.85 |
| After updates and an erasure | 0.56; 0.63; 0.49 | 0.77; 0.75; 0.69 |
| Mean commit during scans, ms | 1.8; 1.9; 1.9 | 4.6; 4.8; 5.5 |

It only touches the target, for one column, and any long query would make the node's commits 2.5 times as slow. So it was removed.

## Wrong guesses

- An idle machine would meet the target. Its CPU time per row was no lower than the busy Xeon's.
- The 3 to 4% that one profile showed in `Tracker.FindErasure` were cache misses in the filter. They were contention for the tracker's mutex, which reads take only while an erasure awaits its quorum.

## Not tried

- **Hashing and unwrapping eight rows at once** with vector instructions could remove most of 40%. It needs cryptography outside the standard library, and a scan that opens rows in groups.
- **Reusing an AES-GCM instance** could remove about 15%. The standard library cannot rekey one.
- **Granting the last core's turns through the network poller** would poll at the end of each turn, and might keep most of the fourth worker's gain for a fraction of its delay. It changes the scheduler that shedding and handshakes depend on.
- **A cache of plaintexts or derived keys** helps only a repeated scan, and erasure would have to reach it.
