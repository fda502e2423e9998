# State in an object store

## Problem

At 2 billion rows a node needs 0.6 to 1.3 TB, and the target machines have 20 GB. Old versions and index runs are immutable, so they could live in an
object store. Five questions decide the format. All figures are from a shared 32-core Xeon VM with SHA-NI, on 8 million rows of `replaybench --constraints`.
They are single runs, and anything at 2 billion rows is extrapolated. The commit "Add the experiments for state in an object store" has the program, `coldbench`.

## Is prefetching enough?

    replaybench --constraints --data-directory D --rows 1 --transactions 400000 --batch-size 150 --submission-size 3 --cache-mib 512 \
      --real-time --cold-rows --read-latency 5ms --checkpoint-delay 10ms

Four cores replay 50,000 tx/s. Only the loaded rows are slow, and 1,800 reads a second reach them. The delay runs from a batch's checkpoint to its commit, in ms.

| Store latency | Batch arrives before its checkpoint by | Batches that wait | p50; p99 | Before [background prefetching](cold-reads.md) |
|--:|--:|--:|--:|--:|
| 0 (control) | 10 ms | 0.2% | 1.9; 8.6 | 2.2; 8.4 |
| 2 ms | 10 ms | 1.0% | 1.9; 6.1 | 2.0; 9.8 |
| 5 ms | 10 ms | 1.2% | 1.8; 4.0 | Falls behind: 46,300 tx/s |
| 50 ms | 10 ms | 81% | **54; 146** | Falls behind: 6,600 tx/s |
| 0 (control) | 0 | 0.3% | 3.1; 16 | |
| 2 ms | 0 | 89% | 5.9; 14 | |
| 5 ms | 0 | 75% | 9.8; 21 | |

The control's p99 varied from 8 to 22 ms between runs, so only the row for 50 ms shows an effect on the p99.

We expected every batch to wait at 2 ms. It does not, because a batch arrives 10 ms before its checkpoint. But executing batches in that time would need the same
10 ms, and the last three rows then apply: the median grows by 1.3 times the store's latency.

So witnesses gain little latency from a fast store today. They gain:

| | Prefetching | Witnesses |
|---|---|---|
| One party's store takes 50 ms, or is down | All of that party's commits wait 50 ms, or it goes stale | Only its transactions with a cold row wait |
| CPU per transaction, at each node | About 6 µs: 0.036 × (140 µs for the request + 32 to decode and hash) | About 0.1 µs (estimate) |
| Requests per second | 1,800 per node, 290,000 in a network of 160 | 2,000 in the network |

The CPU time alone would use up the allowed factor of 1.25 over a small state.

## Size of witnesses

A transaction needs 0.040 loaded rows of 181 B, beside 268 B of ledger. Two thirds are needed only as a parent. The table counts the row, 7 B of framing and the path up to a
level of the version tree that every node keeps.

| Kept level | B per row | B per transaction | The same, if a parent's row were replaced by its hash | Kept nodes for 2 billion versions |
|--:|--:|--:|--:|--:|
| 5 | 348 | 13.9 | 10.4 | 2,000 MB |
| 8 | 444 | 17.7 | 14.2 | 250 MB |
| **10** | 508 | **20.3** | 16.8 | **63 MB** |
| 12 | 572 | 22.8 | 19.3 | 16 MB |
| 16 | 700 | 27.9 | 24.4 | 1 MB |

Hashing rows apart would save 3.5 B and cost every version a second hash. A lookup that *finds* a row needs no index block, also by a unique key: the row and
its live bit, which every node keeps, prove it. Only absences and prefix scans need entries. A row has 3.75 entries of 16 B with prefix compression.

| Entries per Merkle leaf | Witness with a kept node per 2^8; 2^12; 2^16 entries (938; 59; 4 MB) | B per transaction for false positives, at 2^12 |
|--:|--:|--:|
| 2 | 273; 401; 529 B | 0.6 |
| **16** | 396; **524**; 652 B | **0.8** |
| 256, a block of 4 KiB | 4,032; 4,160; 4,288 B | 6.5 |

The last column assumes 0.1% false positives on the measured 1.57 new primary and unique keys per transaction. The runs' own filters of 10 bits give 5 to 13%, which would be
hundreds of bytes with whole blocks. For false positives a whole block is affordable. A prefix scan needs a leaf from each run that may have the prefix.

## Frames

A version has 194 B. Its text is random letters of 4 bits, so real data should compress at least as well. Times are for one core.

| Frame | Zstandard, fastest: ratio; B per version | Compression per version | Decoding a frame, p50; p99 | Hashing a frame up to its root |
|---|--:|--:|--:|--:|
| 4 KiB | 1.76; 110 | 1.7 µs | 13; 29 µs | 10 µs |
| 8 KiB | 1.80; 107 | 1.4 µs | 18; 39 µs | 18 µs |
| 16 KiB | 1.82; 106 | 1.3 µs | 31; 71 µs | 36 µs |
| 256 KiB, as in the archive | 1.86; 104 | 1.4 µs | 319; 450 µs | 557 µs |
| 16 versions | 1.72; 113 | 2.0 µs | 13; 32 µs | 7 µs |
| **32 versions**, 6 KiB | 1.78; 109 | 1.8 µs | 18; 53 µs | 14 µs |
| 64 versions | 1.81; 107 | 1.3 µs | 22; 51 µs | 26 µs |

Zstandard's default level saves 4% for 1.3 to 1.8 times the time. S2 reaches a ratio of only 1.2, at 0.3 µs. The size hardly matters, so a frame should be one subtree of
the version tree. With the five hashes from level 5 to 10 in it (4.6% more), one request gives both a verified row and its witness. Frames of large rows need a byte limit.

## Index: shared runs or Pebble

The 30 million entries arrive as 192 bases, about as many as 2 billion rows would make. Pebble has levels 5 and 6 in remote storage, filters on all levels, no compression,
and files and levels that are scaled down with the bases. For both designs, requests count data blocks only, and none is cached.

| | Runs, binomial merges, at most 10 | Runs, tiers of four, at most 11 | Pebble |
|---|--:|--:|--:|
| Runs at the end | 7 | 3 | |
| Stored, B per row | 55 | 55 | 99 |
| Uploaded; downloaded, B per row | **158; 93, once per party** | 221; 151, once per party | 299; 467, **at each node** |
| CPU per row | 1.2-1.4 µs, once per party | 1.7-1.9 µs | 5.9 µs, at each node |
| Filters and block indexes, B per row | 5.2 | 5.2 | 5.8 |
| Requests for an ascending key; a random one; an absent one | 1.00; 1.09; 0.12 | 1.00; 1.02; 0.05 | 1.00; 0.98; 0.04 |
| Requests for the children of an ask, which are as old as it is | 7.0, or **1.0 with bounds per index** | 3.0 | 1.0 |
| Requests for the children of a product, which have any age | 7.0 | 3.0 | 2.0 |

A binomial merge happens only at the eleventh run, and joins it with the newest runs that have been merged equally often.

**Runs win**: a party of four nodes uploads an eighth as much, the objects are equal at all parties, and they can be under a signed root. Pebble's files depend on timing, so
no node could check or share another's. It needs fewer requests only for scans over all ages, and those can be parallel.

Two things follow for the format. A run over all tables must give each index's first and last key, or every scan reads a block of every run. And filters on all entries
would take 10 GB, so only indexes with point lookups can have them: without filters, the block indexes take about 1 GB.

A first measurement gave Pebble 0.001 requests for an ascending key. Its cache held that whole index.

## A real store

SeaweedFS 4.18 on loopback without TLS, with its data in memory and two cores. The client is minio-go with signed requests, on two other cores.

| Range GET | Requests/s | p50; p99 | Client CPU per request |
|---|--:|--:|--:|
| 4 KiB, one at a time | 924 | 1.05; 1.8 ms | 321 µs |
| 16 KiB, one at a time | 884 | 1.12; 1.6 ms | 358 µs |
| 4 KiB, 8 at once | 3,100 | 2.4; 7.4 ms | 180 µs |
| 4 KiB, 64 at once | 5,470 | 11; 30 ms | 136 µs |
| The same with 256 idle connections instead of the library's 16 | 7,100 | 8.4; 21 ms | 111 µs |
| 16 KiB, likewise | 7,180 | 8.4; 20 ms | 103 µs |
| 4 MiB, 8 at once | 351, or 1.5 GB/s | 21; 44 ms | 0.6 s per GB |

| PUT of 64 MiB with Content-MD5 | One at a time | Four at once | Client CPU per GB |
|---|--:|--:|--:|
| With a signed payload, as without TLS | 93 MB/s | 150 MB/s | 3.4 s |
| Without | 134 MB/s | 179 MB/s | 2.2 s |

A request costs the same for any frame size, and as much as four to fourteen whole transactions. If the server's two cores were its limit, it needs a core per 3,500 requests a second.
Loading 500,000 rows/s uploads about 135 MB/s of versions and runs, so it needs parallel uploads, and 1.2 cores for those and the compression.
