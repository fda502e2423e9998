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

## What went wrong

- **A witness could have split the base runs.** A record's first byte counted the key's versions, no tree covered it, and every 16th version became an anchor in the hashed runs. So a false byte from an origin, or from a lying archive,
  changed the run of each verifier that had evicted the row. Proving the byte would take up to 15 predecessors. From base 1 on, a hash of the version's index now selects the anchors. Base 0 keeps the count, because
  older releases have written it, and takes no witnesses.
- **Witnesses were added out of order.** Batches are prepared concurrently, so the prefetch of one overtook the witness of the one before, whose entries its origin had omitted. A test failed once in 30 runs.
- **The trial run slowed a load** from 230,000 to 125,000 rows per second, for 0.7 B of witness per row. Large bodies are now sampled first.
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
