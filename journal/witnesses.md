# Witnesses

## Problem

With a local limit, every node read its archive in replay for each cold row: [1,800 requests a second at each node](cold-state.md) at the peak. A slow archive delayed all commits of its party, and a frozen one stopped them.
[Witnesses](../docs/internals/witnesses.md) describes the result.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What to attach | What the SQL session has read; a list of statement forms; what replay's own code reads in a trial run | The trial run. The session has not read the rows of deferred writes and rules, and has read much that replay never needs. The prefetcher runs too, because it reads rows that the executor may skip |
| Where to record | In the archive's cache; at the executor's reads | The reads. The origin's caches, gaps and filters hide requests that other nodes will make. So the state derives the leaves from each key and range, and ignores what only the origin knows |
| Which versions are cold | Those before the conflict window; those that the origin has evicted; that and the older half of the rest | The last. The window is 16 s at the peak, so most rows of a running trade would travel. Nodes evict at different points, so the origin's own point needs a margin |
| Small tables | Keep their index pages at every node; attach their rows; attach a reference | References, of 7 bytes. Their rows are local but their index entries are not, which the specification had missed |
| A busy old row | Attach it each time; omit it while every node must still have it | Omit it. All nodes add the same witnesses in the same order, so the origin's cache tells what the others have |
| Index entries | Whole pages of 16 KiB; leaves with paths | Leaves. A cursor takes a partial page, and loads the whole one if it leaves the supplied part |
| A row that a unique key finds | Only its version, as specified; the leaves too | The leaves. Replay scans the index, and a second path for that would have to charge the same work |
| A node that falls behind | Witnesses only in the ledger's cache of 8 MiB of batches, as before; 64 MiB of them alone | The latter. The cache lasts half a second at the peak, and a party without its archive would not have caught up after one pause |
| Runs that a merge has replaced | Keep them for the conflict window, as specified; fall back | Fall back. Nodes switch within seconds, and only leaves are affected |

## Measurements

    vinterdb dev --parties 2 --replicas 1 --log-nodes 1 --cache-mib 256 --max-local-mib 640 --archive-url s3://...
    vinterdb bench --constraints --rows 4000000 --reuse-data --skip-old-rows --rate 2500 --duration 20s --connections 400

The limit was 1,400 MiB after the load, so that a frozen party had room. SeaweedFS ran behind a proxy that delayed party2's requests by 2 ms, and party1's as in the table, except in the first and last 2 s. Everything shared 10 cores of a
32-core VM with other work, at a load average of 50 to 70. These are single runs. The control is the same executable without the building of witnesses. Latencies are in ms.

| party1's archive | Replay | Writes without an old row, both parties: p50; p99 | With one | All of party1's: p50 | Requests/s at its replica node; verifier | Stalled batches there, in 16 s |
|---|---|--:|--:|--:|--:|--:|
| 2 ms | Prefetches | 3.7; 20.5 | 12.7; 41 | 3.8 | 216; 90 | 586; 896 |
| 5 ms | Prefetches | 3.4; 18.3 | 12.7; 40 | 3.8 | 218; 94 | 602; 869 |
| 50 ms | Prefetches | 5.8; **64.0** | 18.2; 219 | **38.4** | 192; 75 | 549; 801 |
| Frozen for 20 s | Prefetches, then asks peers | 3.3; **6,062** | | 7.3 | | |
| 2 ms | Has witnesses | 2.5; 15.2 | 11.1; 35 | 2.6 | 176; 13 | 17; 0 |
| 5 ms | Has witnesses | 2.2; 11.7 | 10.4; 37 | 2.2 | 175; 13 | 7; 5 |
| 50 ms | Has witnesses | 2.8; **13.9** | 16.4; 169 | **2.9** | 170; 10 | 16; 1 |

A log of every uncached read, over 40 s with new runs taking effect, had none from replay after the start. The verifier's remaining requests are the scrub's and those of its runs.
The remaining stalls are waits that overlapped a statement's request, which the timer cannot tell apart.

An earlier series ran on four other cores, also loaded. With witnesses and party1's archive **frozen for 2 minutes**, all 298,847 writes without an old row committed, and 4,680 with one were refused, half of them within 2 ms.
The p99 of single seconds, over all writes, was 12 to 133 ms with a median of about 23. The run's own p99 was 244 ms, because of the two seconds before the freeze, in which the machine was overloaded.
With status 503 for 26 s, no write without an old row was refused either.

A witness took 17 to 42 B per transaction, for 0.13 to 0.4 entries, most of them references. The bases here are a 32nd of the default, so many more rows than usual are below the runs. The ledger also gains 35 B per witness.

| CPU µs per transaction at 5,000 tx/s, both networks at once on the same cores | 100,000 rows without an archive | 4 million rows with witnesses | Ratio |
|---|--:|--:|--:|
| Replica node | 186; 183 | 205; 204 | 1.11 |
| Verifier | 67; 66 | 100; 101 | 1.51 |

The trial run was 6.5% of the replica node's profile, or 26 µs per own transaction, and has no dominant part. Requests were 2.3%, and verifying witnesses 0.9%. The verifier's excess is not witnesses: 13 µs are compression, and 9 are the
measurements of its directory, which do not grow with the rate. At 2,500 tx/s the replica nodes took 476 to 507 µs with witnesses and 386 to 467 without, but batches of one or two transactions dominate there, and waiting made the control's larger.
So witnesses save CPU time only where a node replays far more than it originates.

Larger batches make the small state cheaper, and so the ratio worse. An offered 12,000 tx/s overloaded six shared cores in every run. The CPU times below are scaled to the writes that completed, so they are approximate.

| Network | Completed tx/s | Replica node, µs per transaction | Verifier |
|---|--:|--:|--:|
| 100,000 rows without an archive (control) | 11,300 | 71 | 24 |
| 4 million rows, prefetching, two runs | 9,300; 5,900 | 105; 105 | 56; 45 |
| 4 million rows, witnesses, two runs | 11,000; 10,800 | 110; 121 | 44; 42 |

That misses the target of 1.25, by a ratio of about 1.6 and 1.8. Each replica node originates half of the transactions here, and with them half of the trial runs and requests, where 120 nodes would share them.
No run came near 50,000 tx/s.

## What went wrong

- **A witness could have split the base runs.** A record's first byte counted the key's versions, no tree covered it, and every 16th version became an anchor in the hashed runs. So a false byte from an origin, or from a lying archive,
  changed the run of each verifier that had evicted the row. Proving the byte would take up to 15 predecessors. From base 1 on, a hash of the version's index now selects the anchors. Base 0 keeps the count, because
  older releases have written it, and takes no witnesses.
- **Witnesses were added out of order.** Batches are prepared concurrently, so the prefetch of one overtook the witness of the one before, whose entries its origin had omitted. A test failed once in 30 runs.
- **The trial run slowed a load** from 230,000 to 125,000 rows per second, for 0.7 B of witness per row. Large bodies are now sampled first.
- **The first frozen run had a p99 of 6 s with witnesses too.** The load generator retried error 1290 for 10 s, until those retries held all its connections. An application with a bounded pool must likewise give up early.
  Each retry also fetched an index page from the other party's verifier, 378 a second, so statements now get 100 a second and the pages are cached.
- **A commit waited for the archive after it had announced its writes**, so the readers of its hot rows would have waited too. The witness is now built first.
- **A frozen archive was found again every 50 s.** After a failed read, others failed at once for nine times its duration, and then each waited for 5 s again. Reads now resume only after the archive has answered.

## The cost of a request

    go test ./internal/storage/archive -run '^$' -bench ReadFrame -benchtime 10000x -cpu 2

That reads frames of up to 4 kB from SeaweedFS on loopback, eight at once, on a heavily loaded VM.

| Client | CPU µs per frame, two runs |
|---|--:|
| minio-go, with reused connections (control) | 196; 181 |
| One presigned URL per object, written to the connection on the reader's goroutine, and no attempt to open a local file first | 67; 50 |

Connections were already reused. In a replica node's profile, signing was a seventh of a request and the local file another seventh. The rest was the library's headers and the three goroutines through which a request passed.
The direct reader handles only success, so the library still interprets every error.
