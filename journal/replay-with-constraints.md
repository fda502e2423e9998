# Replay with constraints

All replay figures came from a schema without policies, foreign keys, unique keys or idempotency keys. With them, the target is 25 µs per transaction
and 150,000 tx/s on 4 cores. The first measurement gave 53 to 77 µs and 17,000 to 26,000 tx/s.

## Roofline

| Per transaction, counted from the workload | Plain | With constraints |
|---|--:|--:|
| Ledger bytes, measured | 194 | 258 |
| Row versions | 1.3 | 2.3 |
| Index entries | 2.1 | 4.3 |
| Keys that must be absent | 0.8 | 2.6 |
| Parent rows | 0 | 1.3 |

The work about doubles, so 14 µs become 28 unless each step gets cheaper. 150,000 tx/s also needs each serial stage under 6.6 µs.

## Each change's own gain

Profiles of `replaybench --constraints --rows 300000 --cache-mib 256 --submission-size 3`, single runs on an 8-core VM at a load average of 15 to 50.
One binary varies there by 15%.

| Change, each on top of the last | CPU µs | Of which serial execution |
|---|--:|--:|
| 3e9fe2c | 69 | 45 |
| Hashes rule out unused unique keys; a bucket stores only a key's suffix (b84de30) | 44 | 21 |
| Rows are looked up and idempotency keys encoded in the parallel stage; a slow seek is repeated before it becomes a gap (f69d305) | 42 | 12 |
| An outgrown filter is replaced sooner, with spare room (864d5a6; a longer run) | 43 | 11 |

Within the second row, the unique checks fell from 23 to 3.4 µs, of which about 6 moved to the commit stage. Comparing long keys in the overlay fell from 4.4 to 0.9 µs:
the first 19 bytes of an expiring key are constant, and the overlay's nodes embed only 16.

## Runs on 32 cores

`replaybench --rows 1000000` on 4 pinned cores, alternating, with 8 transactions per signature. Each cell has thousand tx/s and CPU µs.

| Instance | Commit | With constraints | Plain | Steal time |
|---|---|---|---|---|
| A | 3e9fe2c | 17, 77; 26, 53; 20, 69 | 263, 14.8; 217, 16.7; 198, 18.0 | 0-7% |
| | b84de30 | 56, 42; 73, 33; 76, 30 | 220, 16.7; 240, 14.8; 256, 13.7 | 0-3% |
| B | b84de30 | 35, 59; 44, 50; 32, 58 | 131, 22.6; 166, 19.2; 113, 19.7 | 14-56% |
| | 90270d6, beside a loading network | 70, 50; 70, 48; 38, 54 | 111, 24.0; 106, 21.4; 77, 22.1 | 62-117% |

B is no fair comparison. In two simultaneous runs on the 8-core VM, plain replay took 18 µs with both builds, but reached 187,000 tx/s with b84de30 and 158,000 with 864d5a6.
Those builds also differ in other changes to replay. [Later runs](release-comparison.md) confirm a loss of 13% against f674e1a, but not that early lookups cause it.

## `tpcc`

A warehouse runs one delivery at a time, because each locks the oldest order of the first district until its commit. That takes the commit latency and 72 statements,
and deliveries are 4% of the mix. A district likewise runs one new order of about 46 statements. So the time per statement matters as much as the round trip. Every statement
used to wait for the replay of the batches that its node had acknowledged. At 49fc445 a transaction that had written skipped that wait. We did not time it alone, and removed it, because such a transaction saw a sibling's commits and `REVOKE` late.

[contention](contention.md) has the runs at 30 ms. On instance B, our runs at 30 ms and beside MariaDB timed out, so there is no comparison. With three replica nodes per party on
the 8-core VM, at a load average of 50 to 90, half of the new orders aborted, against under 1% with one. That needs a run on quiet cores.

## Why not execute in parallel

We expected to need speculative execution with validation in order. The profile said otherwise: policies cost 0.5 µs and the foreign key rules 0.5 µs.
The rest was waiting for memory and the LSM. So only the lookups are speculative. A batch reads its rows on the newest snapshot while it is prepared,
and execution confirms each with one live bit or one hash probe, for 1.3 µs instead of 7.2. The rules still run once, in order.

## Wrong guesses

- Pebble's Bloom filters do not help a unique check, because an entry ends with the primary key. Our own filter now hashes a prefix. A release that
  does not know that field deletes the file; had it kept the file, its journal would have claimed heights whose keys it lacks.
- The cache of slow empty ranges took every seek that the scheduler or the disk had delayed for a run of removed entries. Maintaining those gaps cost 1.6 µs per transaction.
- Sizing a replaced filter generously changed nothing measurable by itself. The replacement also waited for 8,192 false positives, which is 270,000 lookups.

## Signatures

With 40 parties, a submission has two to four transactions. `BenchmarkVerify`, 120 keys, on the loaded VM:

| Method | µs per signature |
|---|--:|
| `crypto/ed25519` | 67 |
| Tables, one at a time | 24 |
| Eight at once, with one inversion and AVX-512 IFMA (4435031) | 8.9 |

Each lane evaluates its own cofactorless equation, so the verdicts stay those of `crypto/ed25519`. Only the field's addition, subtraction and multiplication are
assembly. About half of the remaining time goes to loading and transposing table entries. A CPU without IFMA shares only the inversion, which we did not time.

## The origin

In a profile of one replica node under `bench --constraints`, the unique checks took 3.7% of the CPU time, the foreign keys 2.2%, and setting and looking up the
idempotency key 2.8%. Scans of an unused unique key now use the hashes; we did not time that alone. The extra `SET` also costs a pair of socket calls, and
those were 21% over all statements.

## Further changes

At 1bad7f4 replay took 27 to 31 µs, and the profile was flat: no function had over 6%. Most of it waits for memory, and on these VMs even a prefetch instruction
stalls, probably on its address translation. The table has µs per transaction of the affected functions, from single profiles with 3 transactions per signature.
Machines and load differ between the two sides by up to 30%, so only larger changes mean much. [Performance](earlier-figures.md#replay) has the totals.

| Change | Function | Before | After | Machine |
|---|---|--:|--:|---|
| Generated idempotency keys start with the time, and a bucket is ordered by suffix | Compaction | 3.9 | 2.4 | 8 cores |
| The generated ledger has the read hints that an origin already sent. This corrects the benchmark, not the product | Seeks for rows | 0.9 | 0.4 | 8 cores |
| Filters are filled in groups of 32 | A sync point's writes | 1.2 | 0.6 | 8 cores |
| Unique keys are sought in the parallel stage, and a matching hash is confirmed in the overlay instead of by a scan; with several prefetches | Serial execution | 9.1 | 6.3 | 8 cores |
| 16 nodes share a row of sequences | Admitting submissions, without the saved versions | 0.6 | 0.3 | 8 cores |
| Over 256 gaps count towards a filter; parents keep their hints after a sync point | All seeks on a verifier | 4.7 | Under 1 | 32 cores |
| Reused bodies, messages and window generations | Allocated bytes | 2,970 | 2,240 | 32 cores |

The shared row costs a batch of one submission about 130 more bytes at 40 parties, before compression.
Random idempotency keys had a second fault: a day of them at 50,000 tx/s needs a filter of 8 GB. Ordered ones need none.

The seeks showed only on a real node. Its 2,500 connections each number their own references, so every sync point made it find thousands of gaps again. Only `consortiumbench submit --constraints`,
which we added for this, gave one machine that load.

| `BenchmarkVerify`, groups, 8-core VM | µs per signature before | After |
|---|--:|--:|
| Without IFMA: MULX and ADX on four 64-bit limbs, windows of 7 and 11 bits, 16 per inversion | 15.6 | 8.0-8.9 |
| With IFMA: those windows, and a transposition in vector registers | 6.2-6.8 | 4.3-5.0 |

We had expected the scalar code to make the vector code unnecessary, and had already deleted that. Cofactored batch verification was again not built: it must decompress
and multiply each R, which we estimate at more than the 24 additions for the base point that it saves.

### Garbage collection and pacing

On the busiest replica node, the seconds with a p99 above 100 ms mostly had the spacing of the collections. Marking took 100 to 160 ms of CPU, and write barriers as much again.
A third of the live objects were overlay leaves. With nodes in chunks without pointers, marking fell to 55 to 75 ms on a replica node, and from 50-73 to 29-42 ms on a verifier.
The price is that replaced nodes stay until their overlay ends: 110 bytes per random key. They count towards the next sync point.

Compaction with constraints needs 0.16 to 0.19 cores, and more on slow ones. Pacing allowed 0.2, and then switched everything to full speed, also whenever a sync point was late. The pause now shrinks with the backlog.
We did not time that alone.

One real party at 12,500 tx/s beside 39 emulated ones at 37,500, all with constraints, for 60 s on two instances of the 32-core VM. The second run also has changes to the SQL and network path.

| Commit | p50 / p99 ms | Cores: replica node | Verifier |
|---|---|--:|--:|
| Shortly after 197b9a5 | 20 / 161 | 3.0 | 2.1 |
| About a390726 | 14 / 36 | 2.4 | 1.6 |

### Not kept

| Attempt | Result |
|---|---|
| Two interleaved SHA-256 computations in assembly | 88 instead of 170 ns for a Merkle node, or an estimated 0.55 µs per transaction. That does not justify our own assembly under the auditors' packages |
| An exact cache of row lengths by key, so that a foreign key need not read its parent | Lookups fell from 9.8 to 8.7 µs in simultaneous loaded runs, but unchanged functions fell by as much. It moved 0.5 µs into the serial stage |
| Other level shapes, in a model at 1/32 scale with 512 sync points of random keys | Rewrites per byte by base level in MiB and multiplier: **64 and 10: 6.6**; 256 and 10: 5.9; 640 and 10: 6.3; 64 or 128 and 5: 5.8; 256 and 5: 5.4. A larger base level costs a quiet node more, and a smaller multiplier costs space and seeks |
| Sync points at 128, **192** and 320 MiB; 192 with a base level of 512 MiB | 21.1, **20.1**, 22.4; 20.5 µs, and 746, **702**, 737; 625 written bytes, in simultaneous runs of 3.5 million transactions |

### The loss with 8 transactions per signature

There, throughput follows the serial commit stage and not the total. In simultaneous runs, f674e1a, 1bad7f4 and a390726 took 10.8, 10.4 and 10.3 µs, of which 2.3, 2.6 and 2.8 were commit,
and reached 353,000, 301,000 and 290,000 tx/s: each 80% of that stage's limit. The same a390726 took 2.2 µs in its next run, so the cores that a process gets matter as much as the code.
On a CPU without IFMA, f674e1a and 81cb81b then alternated at 279, 273, 260, 297, 262 and 298 thousand tx/s.

## Open

- Six consecutive runs of 81cb81b from 2 to 9 million rows took 27.1, 27.7, 24.9, 25.9, 31.3 and 33.4 µs, against 19 to 22 for a fresh million rows on the same machine. They wrote 510 to 1,000 bytes per transaction instead of 476,
  and each started with cold caches. We have no profile of them, and suspect compaction first. Size-tiered runs per index remain untried.
- An existing key still needs a scan, which waits for the previous commit. That affects upserts and foreign keys on a unique secondary key.
- A filter takes 2 bytes per unique key, within a quarter of the cache. Beyond that budget, checks of random keys seek on disk, though in parallel. Two billion unique keys exceed the default.
- Without cgo, Pebble's block cache is on the Go heap, so marking grows as that cache fills. We measured only its first 100 MB.
- A verifier spends about 2.2 µs per transaction on the key index, and every node 1.1 on writing the ledger and 0.8 on scrubs.
