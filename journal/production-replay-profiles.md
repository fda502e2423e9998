# Replay of `bench --production` on ordinary VMs

**Problem.** At 50,000 tx/s on the full topology, a replica node used 46 µs per transaction and a verifier 43, of which the serial stage took about 13 of its 20. One verifier fell 150 s behind.
These changes follow 15 s profiles of five replica nodes and three verifiers, most without AVX-512. **They save a few percent. None has been measured on the full topology by itself.**

## Each change

"Share" is the part of a real node's CPU time that the change addresses. The local figures are from a shared Emerald Rapids VM, mostly from `replaybench --ledger` on a recording of `bench --production`
with two parties and 36 transactions per batch. Control and variant ran at once on the same cores, and reached the same digest.

| Change | Share | Before | After |
|---|---|---|---|
| SHA-256 of two messages at once with SHA-NI. CPU µs per transaction, with AVX-512 hashing disabled | 6% | 20.1; 21.2; 19.8; 20.3 | 19.4; 20.6; 19.1; 19.3 |
| The same, ns per interior node | | 166; 174 | 88; 97 |
| A base run's page search keeps 7 bytes after the common prefix of each step's bounds, instead of 8 after that of the section. `BenchmarkFindPage`, ns, with warm caches | 2.5% of a verifier | 226; 218 | 138; 160 |
| Preparation consults the filters of unique keys. `LocateUniqueKey` in the serial stage, % of the CPU time, in one profile each | Of the serial stage: 13% of a verifier's, 2.5% of a replica node's | 3.8 | 1.3 |
| The same with two smaller savings: preparation sizes a transaction, and metering decodes only indexed columns. Elapsed µs of the serial stage | 2% more of it | 9.4; 11.6 | 8.4; 8.7 |
| A read that the page cache answers is never slow. Batches with a supposed wait for the disk, with 16 MiB of cache beside a task that wakes every 0.5 ms | 6% of the lagging verifier | 5; 8; 6; 6 | 0; 1; 0; 0 |
| The payload store keeps 2 GiB instead of 256 MiB in open segments | 6% of the lagging verifier | Not measured | |

Moving the filters saves no CPU time: preparation rose from 4.7 and 5.4 to 6.1 and 6.3 µs. The local speculation took only 0.2% before the fourth change, so its 6% were not reproduced.

**Removed again:** "Prefetch a submission's rows and conflict slots". Those two misses are 4% of the serial stage on real nodes. Locally the prefetches cost 0.34 s and saved 0.48, and the stage went from 12.41 to 12.37 s.

## What the profiles show

- **The serial stage is flat.** No line has more than 3% of it. Its parts, as shares of a replica node's CPU time, are confidential cells 2.9%, unique keys 2.9, writing versions and the window 2.7, deferred updates 2.6, a sum's first read 2.4, conflict checks 1.8 and index entries 1.4.
- **No batch is read or prepared twice on a current node.** `readBatch` prepares the batches that were not early, which is a quarter of them on a replica node and all on a verifier.
- **The lagging verifier was short of CPU time as a whole.** It had 9 to 15% of a core in steal time and a CPU pressure of up to 46%, single batches paused for 200 to 500 ms, and its serial stage ran only half of the time.
  Lag then made it dearer in three ways: speculation, the payload store's second decoding of each batch, and replay's own reading of batches that had left the cache, at 2.5%. The last remains.
- **Writes are large enough, but cost about 3 ns per byte** for the ledger, against 0.5 on the local VM. We attribute that to the first use of each page of a fresh VM's memory, as with the 3% for prefaulting the heap. That is not confirmed.
- **Nothing in replay grew steeply.** At the median replica node the `replay` stage went from about 7.5 to 10.5 ms over the run, user time from 1.72 to 1.83 cores, and writes from 45 to 55 MB/s, which suggests larger merges.
  The last 40 s also had the profiles and a change of the log's leader.

## What would gain more

1. A sum's first read could seek in the sorted runs during preparation, as unique keys now do, for 4% of the serial stage.
2. The checks of an inserted row's readers and policy need no state, but their work is metered in order, so moving them needs a precomputed charge. They are about 8% of the serial stage.
3. A verifier's key index takes 7% of its CPU time.
