# Pipelining replay

One goroutine applied each batch, at 9 to 21 µs per transaction. That limited a network to about 55,000 tx/s, and catch-up kept 1.6 of 4 cores busy.

Unless stated, numbers are from `replaybench` on 4 pinned cores of a 32-core VM with huge pages, replaying a recorded `trade` ledger of
1.3 million transactions, 170 per batch. The variants of one table ran at the same time on different cores.

## Roofline

The serial stage at a63245f, in µs per transaction, from a profile of a generated ledger on a loaded 8-core VM:

| Part | Measured | Estimated floor | Bound by | Must precede the next batch |
|---|--:|--:|---|---|
| Looking up 1.2 keys | 2.8 | 0.5 | Chains of up to ten dependent cache misses | For keys that recent batches wrote |
| The rules of replay | 2.3 | 1.5 | Instructions | Yes |
| Inserting 2.2 index entries | 2.3 | 0.6 | Cache misses and a lock | No |
| Version logs, bitmaps and roots | 2.4 | 1.2 | SHA-256 | No |

So two stages of about 2 µs would allow 500,000 tx/s, and 4 cores at 11 µs in total allow 360,000.

## Each change's own gain

| Change | tx/s | CPU µs per transaction |
|---|---|---|
| a63245f | 97,800; 104,900 | 17.8; 16.6 |
| Lock-free overlay (d1743ae) | 102,600; 109,500 | 17.0; 16.2 |
| Execute one batch during the commit of the one before (b135638 without its prefetches) | 116,100; 128,000 | 17.4; 16.1 |
| Prefetch instructions for groups of 32 lookups or entries (b135638) | 121,800; 138,400 | 16.5; 14.9 |

| Change | tx/s | CPU µs per transaction |
|---|---|---|
| b135638 | 138,900; 141,900 | 15.0; 14.8 |
| Reuse decoded bodies: 1,270 instead of 1,690 bytes allocated (ff317e4) | 144,600; 148,700 | 14.2; 13.6 |
| Use the prefetched leaf instead of descending again (635b206) | 149,600; 160,500 | 13.7; 13.1 |

| Change, on another instance | tx/s | CPU µs per transaction |
|---|---|---|
| a63245f | 117,500; 119,300; 119,500 | 14.8; 14.7; 14.6 |
| 635b206 | 148,700; 155,300; 155,100 | 13.7; 13.2; 13.1 |
| Four uncommitted batches, any worker for any stage (6914d5b, with 5e12eb7) | 214,900; 215,400; 219,900 | 12.4; 12.5; 11.9 |
| The bulk changes below (5d45290) | 206,200; 210,400; 217,200 | 13.0; 12.6; 12.3 |

Fitting the batch's key table to the batch (b727110) removed a line that the profile charged with 8% of execution, and changed nothing measurable.
Preloading cold rows (ff317e4) was not timed by itself. A ledger of one-transaction batches replayed at 26,900 instead of 14,500 tx/s, for 113 instead of
111 µs each, on the loaded VM.

A whole party committed 66,600 and 62,800 tx/s before the first change, 70,100 and 61,000 with b135638, and 70,800 and 70,000 with 635b206 and a larger
default cache. Its replica nodes are limited by total CPU time, most of it SQL, so the overlap gains little there.

## What failed, and why the design is as it is

- **One batch of overlap** left each stage idle for a third of the time. The stages met after every batch, so each batch cost the slower stage plus
  a thread wake-up.
- **A goroutine per stage** was not built. A woken goroutine queues behind hundreds of SQL connections. Instead a worker takes the latest stage that can
  run, so a lone batch needs no handoff and a sleeping worker delays nothing.
- **Prefetching** was expected to remove two thirds of the lookup and insertion time. It gained 1 µs of 5, and much of the rest showed up as
  time in the prefetch instructions and in first-touch page faults.
- **Looking up absent keys in the parallel stage** was not built. A batch checks the key tables of the uncommitted batches and then reads like any
  snapshot, which needs no invalidation. A scan, as for a unique index, waits for the earlier commits, so such tables gain less.
- **A sequence lock for the overlay** would make readers spin through a bulk write. A node instead keeps its slots in insertion order, and one atomic word
  holds their key order. Splits copy, and the garbage collector frees the old node.

Execution is now busy 95% of the time, at 4 µs per transaction, while 2.6 cores are. Its profile is flat. The next step would be to validate rows and
derive their keys and index entries in the parallel stage, under a guessed schema, which is about 0.7 µs.

## Pacing sync points and compactions

A sync point takes a core for 0.3 s, and every eighth starts compactions that take up to two cores for seconds. A node at 80% CPU then falls behind. Writers
of sstables now pause for 2 ms after each 0.5 ms, unless that work is itself late (2708f05). One party, one run each:

| Offered load | p99 ms, unpaced | Paced |
|---|--:|--:|
| 55,000 tx/s for 80 s, near saturation | 2,343 | 401 |
| 50,000 tx/s for 110 s, another instance and later code | 274 | 211 |

Most of the remaining peaks lay near multiples of 2^20 transactions, where a replica node sorts a run of its transaction hash index.
5ce6249 shortened that sort from 230 to 65 ms.

## Bulk writes

A million rows with one secondary index, with seven nodes and the client on 8 cores of the VM:

| Commit | Import, rows/s | CPU µs per row at a sibling | CREATE INDEX, s | UPDATE of 50,000 rows, s |
|---|---|---|---|---|
| a63245f | 121,000 | 6.7 | 4.35 | 0.75-1.18 |
| 635b206: huge pages, keys above the table's largest skip all lookups, buffers survive small batches, job steps are requested when due | 167,000; 181,000 | 3.9 | 3.76; 3.84 | 0.43-0.89 |
| 5d45290, another instance: sorted changes need no map, secondary indexes are written beside the log | 160,000; 218,000; 251,000 | 3.0-4.2 | 3.72-3.77 | 0.35-0.77 |
| The same with 8,192 rows per job step instead of 2,048 (e072f55) | 257,000; 202,000; 226,000 | 3.0-3.7 | 2.86-2.88 | 0.39-0.78 |
| b727110, a third instance, 2,048 rows per step | 189,000; 195,000 | 4.0 | 3.83; 3.77 | 0.48-0.84 |
| Alternating on a fourth instance: a63245f | 138,000; 142,000; 136,000 | 5.6-5.9 | 4.30-4.39 | 0.49-0.80 |
| b306206 | 147,000; 152,000; 155,000 | 4.6-5.0 | 2.87-2.97 | 0.45-0.81 |
| Alternating on a fifth: a63245f | 89,000; 111,000; 122,000 | 6.8-9.2 | 4.44-4.77 | 0.85-1.63 |
| b306206 | 185,000; 182,000; 181,000 | 4.1-4.2 | 2.89-2.97 | 0.61-1.08 |

The lower import rates of b306206 were first blamed on `vinterdb dev`, which by then gave each node 4 threads and 256 MiB of cache. On the fifth instance,
8 threads gave 182,000 to 188,000 rows/s and a 4 GiB cache 187,000 to 197,000, so neither explains them. 5d45290 was not run there.

An import still orders and replays one chunk at a time. An index build is bound by the format, not by CPU time: a step lasts about 2 µs of ledger time per
row, so that a dishonest node cannot outrun replay. Going below that needs a new format version.

## Shorter serial stages

A recorded ledger of 1.45 million transactions, 275 per batch. All variants and both roles ran at once on 4 pinned cores each, in three rounds with rotated cores. The VM's
memory had been touched once beforehand.

| Change, each on top of the last | Replica node, thousand tx/s | CPU µs | Busy cores | Verifier, thousand tx/s |
|---|---|---|--:|---|
| bca7945 | 190; 201; 214 | 13.2; 12.6; 11.5 | 2.5 | 189; 194; 213 |
| [Hashed lookups](state-indexes.md#reads-beside-a-write-load) and [prefaulting](background-work.md) (90eb749) | 229; 238; 247 | 12.8; 12.4; 11.2 | 2.9 | 212; 223; 242 |
| Inserted rows are validated in the parallel stage; ascending keys skip the descent; key slots and bitmap tiles are tried where the last one was (7a26593) | 245; 257; 276 | 12.3; 12.0; 10.5 | 3.0 | 237; 238; 254 |
| A second goroutine for commits that are behind (dc740fa, removed) | 254; 270; 274 | 12.4; 11.6; 10.9 | 3.1 | 238; 240; 245 |

Execution now takes 3.5 µs per transaction and the commit 3.2. Four busy cores need both below 3. What remains of execution is loading rows, 1.4 µs, and the rules, 2.0.

| Commit, alternating on 8 cores | Import of a million rows, s | CPU seconds of all processes | UPDATE of 50,000 rows, s | CREATE INDEX, s |
|---|---|---|---|--:|
| bca7945 | 4.93; 4.60; 4.62 | 22.3; 21.3; 21.5 | 0.55; 0.65; 0.56 | 2.86 |
| 90eb749 | 4.80; 4.71; 4.44 | 25.2; 24.8; 22.6 | 0.29; 0.35; 0.25 | 2.85 |
| c195adb | 3.92; 3.86; 4.39 | 20.8; 20.5; 23.1 | 0.41; 0.30; 0.29 | 2.84 |

These commits also differ in SQL and transport code. The second row probably pays for the hash table, which a bulk insert never reads, and for prefaulting.
On a quieter instance the UPDATE took 0.26 s with both the first commit and 25e333b, so its gain above is probably in page faults alone.

## Opening the stores after a crash

Two starts had spent 7 s opening their stores. Timing the steps at 2 million rows with an empty page cache gave 40 ms for the ledger, 15 for the state and 420 to 580 for the
conflict window. Rebuilding its newest generation reads the predecessor of each version: about 10,000 scattered reads, one at a time. Beside a process that saturated the disk it
took 1.6 to 1.8 s. We did not reproduce 7 s, but it would take only 0.7 ms per read, the time of a cold point read in [a large state](version-1-figures.md#cost-by-row-count).

The predecessors are now read 16 at a time, and catch-up no longer assumes that a table's newest versions are cached after a restart (c195adb).

| Milliseconds to open, loaded 8-core VM | Before | After |
|---|---|---|
| No other reader | 757; 723; 688 | 342; 413; 326 |
| Beside `dd` with 32 MiB reads | 2,325; 2,075; 2,102 | 1,908; 1,675; 1,356 |

The first attempt gained nothing, because the preloader skipped superseded versions, and every predecessor is one.
