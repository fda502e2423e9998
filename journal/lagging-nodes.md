# The cost of a node that is behind

**Problem.** At 50,000 tx/s the slowest verifier of the full topology lagged by 13.6 s, against a target of 2. The aim was to make a lagging node markedly cheaper per transaction, so that lag corrects itself.
**That was not reached. A lag of up to 4 s no longer makes a node dearer, and a verifier needs less memory.**

All figures are from a shared Emerald Rapids VM at a load average of 50 to 350. *Production* is a recording of `bench --production` with two parties, 67 transactions per batch and 44 per submission.
*Consortium* is one of `consortiumbench submit --rate 50000 --constraints --rules`, with about 200 per batch.

## Lagging nodes lack CPU time as a whole

These are the second run's nodes at the full topology, in the samples in which they were over 250 batches behind. The six replica nodes with the largest lag had 1.7 to 2.9 cores of steal time.

| Cores of 4 | User | Kernel | Steal | Idle |
|---|--:|--:|--:|--:|
| The slowest verifier | 1.33 | 0.50 | 1.68 | 0.49 |
| The other one that lagged | 1.51 | 0.52 | 1.42 | 0.55 |

So moving work out of the serial stage helps such a node little, and hurts if it adds CPU time. For that reason we did not extend [prestaging](bulk-load.md#prestaged-inserts) to ordinary transactions.
From the profile, we estimate that it would save a quarter of the serial stage for 5% more CPU time.

## Why little can be skipped

Of a lagging verifier's profile, the work that depends on the number of batches is about 4.5%: the bitmaps' paths 2.4, the version roots 1.5, and the digest. Every height's digest is in the result tree, so none of it can be left to a later batch.
Scheduling has 1.2%, because a backlog needs few wake-ups. Sync points already follow the bytes written, and scrubs and compression already yield.

| Idea | Bound | Why not |
|---|---|---|
| Trust a quorum's statement for signatures | 5% | A verifier would sign what it has not checked |
| One key-index run for several intervals | Part of 10% | Each interval's statement has the root of its own layout |
| The version roots of all tables in lanes | 0.2 to 0.5% | Too little for a second way to compute them |

## Each change

| Change | Measurement | Before | After |
|---|---|---|---|
| Batches stay decoded until replay has read them, up to 1/64 of `storage.cache_mib`. The cache had 8 MiB, which is half a second. Beyond that, reading and hashing each batch again took 6.5% of a verifier | Two verifiers follow 40,000 tx/s on the same cores, and are stopped for 2.5 s of every 5. CPU µs per transaction | 14.1; 16.8; 17.2 | 13.3; 16.4; 16.8 |
| A verifier's heap grows by 16 times its scanned bytes, and by 25 to 200%, instead of by 200% | It replays *production* from an empty disk. Peak MiB | 2,218 | 1,345 |
| | µs per transaction in the kernel | 3.8 | 2.1 |
| | The same in the collector | 0.25 | 0.36 |
| The CPU prefetches each transaction's body, instead of a submission's first eight | The serial stage, ns per transaction: *production*; *consortium* | 5,947; 3,821 | 5,689; 3,790 |
| It also prefetches the transaction's rows | The same | 5,689; 3,790 | 5,625; 3,734 |
| `AdoptRows` and `Put` look each table up once | Their share of the process, % | 5.6 | 5.2 |

The first two of those three runs had 1/32, which added up to 900 MiB to a verifier that was far behind. That version also evicted its oldest batches, so a node beyond it found none.

The heap's gain is the first use of pages, so it ends once the caches are full. From then on the page cache has the memory. Replica nodes keep 200%, because their collections show in the p99.

Two executables differed by up to 50% from run to run, even at the same time. So the prefetches were chosen by a hash of each batch's height within one process, and compared by trimmed means. The stages that did not change
then agreed within 1.4% for *production*, and 2.2% for *consortium*. An [earlier attempt](production-replay-profiles.md) at prefetching rows had found no gain.

| Tried and dropped | Measurement | Before | After |
|---|---|--:|--:|
| The gap cache compares 8 bytes after its common prefix | Its share of the process, % | 2.1 | 2.0 |
| Prefetching the next slot in `Prefetcher.Request` | The same | 1.9 | 1.9 |
| Prefetching its buckets | The same | 1.9 | 1.8 |
| Prefetching the conflict window's slots of the next transaction | The serial stage, ns, in two runs of *production* | 6,359; 4,191 | 6,347; 4,195 |
| Prefetching the hint of its unique key | The same | 6,359; 4,191 | 6,415; 4,190 |
| Returning a loaded row by reference | The same | 6,359; 4,191 | 6,358; 4,216 |

The last three each addressed 1.5 to 3% of that stage's samples, so a stall on one instruction seems to overlap other work.

## All changes together

A node on four cores fetched and replayed *consortium*, 1.75 million transactions, from an empty disk. Two sets of three alternating runs beside ce21cceb, on cores that other processes also used:

| | Thousand tx/s before | After | CPU µs before | After | Peak MiB before | After |
|---|---|---|---|---|--:|--:|
| Verifier | 111; 115; 142 | 133; 121; 149 | 19.6; 19.4; 17.5 | 18.2; 17.5; 16.9 | 2,050 | 1,470 |
| Replica node | 108; 135; 137 | 121; 133; 151 | 18.7; 15.9; 16.6 | 18.1; 17.5; 15.7 | 1,950 | 2,000 |
| Verifier, second set | 133; 133; 142 | 123; 149; 135 | 18.5; 18.9; 17.4 | 20.1; 17.5; 18.1 | 2,050 | 1,380 |
| Replica node, second set | 127; 135; 149 | 129; 129; 131 | 18.9; 16.9; 16.1 | 17.2; 18.1; 18.6 | 1,980 | 1,950 |

**Only the verifier's memory differs by more than the noise.** These runs do not show the target of 200,000 tx/s.
