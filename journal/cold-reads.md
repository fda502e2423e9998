# Reads from the disk in replay

## Problem

Replay prefetched the keys of a list of statement forms. Four others read the disk on the serial executor, one block after another. With a disk of 1 ms they replayed at
150 to 700 per second, so 500 `INSERT ... SELECT` statements a second made another party stale. Policy checks with subqueries were about to add more forms.

## Options

| Option | Verdict |
|---|---|
| Add the four forms to the list | Not built. Lookups can depend on each other and on expressions, so the list would become a second executor |
| Execute every batch twice, first in parallel | Not built. Execution is over a quarter of replay's CPU time |
| Reuse the parallel results after validating their reads | Not built. Outcomes and metered work would then depend on a second path being right |
| Stage in rounds that only record the misses | Not built. It needs one round per dependent read, and an executor that continues without its rows |
| **Stage each waiting write on a snapshot, only after a stall** | Built. It needs no knowledge of forms, and covered the subqueries of policies, which came later, with one line for their position |

The unit is a write, not a transaction, so that a bulk statement or a job step overlaps its own reads. The executor does not wait for speculation: a task that is slow, or
that an adversary made slow, then costs other cores at most the party's work budget.

## Results

    go test ./internal/replay -run '^$' -bench ColdStatements -benchtime 1x -cpu 4

That replays 4,000 writes on uniform keys of a million rows, with empty caches and reads of 1 ms. The figures are writes per second in single runs on a heavily loaded VM, as
batches of 8 single writes; as one transaction. "Before" still had Pebble.

| Statement | Before, 256 MiB of caches | After | Before, 8 MiB | After |
|---|--:|--:|--:|--:|
| Update by primary key (control) | 10,300; 12,100 | 21,100; 22,100 | 8,600; 8,600 | 13,000; 17,800 |
| Insert with a parent by primary key (control) | 5,500; 13,200 | 13,800; 17,500 | 4,100; 10,400 | 9,500; 14,700 |
| Delete of a parent | 910; 940 | 5,600; 8,700 | 700; 610 | 2,500; 2,500 |
| Insert with a lookup | 550; 490 | 14,100; 25,400 | 310; 310 | 4,500; 4,500 |
| Insert with a parent by unique key | 380; 430 | 13,400; 15,600 | 220; 240 | 3,300; 3,300 |
| Upsert by unique key | 480; 520 | 10,400; 14,200 | 160; 150 | 1,900; 2,300 |
| Insert under a rule with a lookup and a sum | | 10,400; 10,900 | | 2,100; 2,300 |

With 8 MiB, speculation may lead by only 32 writes, and blocks are still evicted before their use. A deletion also reads its row twice then, once for each mechanism.

On a real network of three parties, party2's replica node had 8 MiB and ran under `strace -e inject=pread64:delay_enter=1000`. party1 sent 500 statements a second
for 8 s, and party2 100 inserts a second.

| party1's statement | party2 at 2eb96b3: commits of 799; p99 | Time to catch up afterwards | party2 now |
|---|--:|--:|--:|
| Update by primary key (control) | 799; 11 ms | 0 | 799; 26 ms |
| `INSERT ... SELECT` | **194**; 4,800 ms | 8.7 s | 799; 12 ms |
| Insert with a parent by unique key | **146**; 4,800 ms | 10.7 s | 799; 11 ms |
| `ON DUPLICATE KEY UPDATE` | **106**; 3,800 ms | 17.5 s | 799; 16 ms |
| Delete of a parent | 799; 151 ms | 0 | 799; 11 ms |

## What failed

- **The first version gained only a factor of 1 to 2.** The block cache evicted a random unused block, so prefetched ones left long before the cache was full, and the lead
  of 128 writes was most of a small cache. Evicting the least recently used block, with a lead of 32, raised inserts with a lookup from 760 to 4,200 per second.
- **A single slow read started speculation.** On a loaded machine, a `pread` from the page cache that waits for a core looks like a disk. Loading rows on tmpfs then spent 14% of
  its CPU time on speculation. Now the average of the last reads must be slow too, with each counted as at most 400 µs, and stalls must exceed 2% of the time. The next profile had none.
- **"Slow until 16 fast reads"** flickered, because a store's slow reads are mixed with fast local ones. At 50 ms replay reached 37,000 tx/s, and 49,400 with the average and a pipeline length that no longer depends on it.
- **Prefetching on the pipeline's six workers** fell behind from 5 ms on. It now continues in the background, and the pipeline grows by the batches that wait.
- **Guessing a record's length** often took a second read. Reading up to the next stored offset cut the median delay at 50 ms from 101 to 54 ms.
- **`FADV_RANDOM` for single records** ("Read single records through a descriptor with FADV_RANDOM", since removed) read 3,200-3,600 B per transaction from a cold disk instead of
  3,600-4,400 while warming up, and 680-920 instead of 770-870 afterwards. On all of the state's files it read 1,500 while warming up, so the waste is in the index runs. Those also have
  sequential readers, so they would need a second descriptor.

## Limits

- One write's own dependent reads stay serial, and so does a chain across waiting writes, where one changes the row that gives the next its key. Admission charges that time to its party.
- After each second without stalls, a table's next cold read stalls once more.
- The sealed archive's reads are not timed, so they start no speculation.
