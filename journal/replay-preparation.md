# Preparing more of a batch in parallel

## Problem

Once the indexes were [sorted runs](index-runs.md), the serial executor was the longest stage of replay, and it bounded the loader of large states at under 300,000 rows/s.
An inserted row's index entries were derived for the conflict window, twice for each unique key, again for each foreign key and its prefetch, and twice more in the store.

## Method

    replaybench --constraints --rows 300000 --transactions 600000 --submission-size 5 --batch-size 300 --cache-mib 4096 --reads 0

The VM had two to three runnable threads per core, and alternating runs varied by 20%. So all executables of a comparison shared one core at the same time, and that was repeated on
two or three cores. That inflates each figure and hides transfers between cores: compare only within a row. Times are CPU µs per transaction, with the stages from a profile.

## Each change

| Change | CPU before | After | Serial execution before | After | Objects allocated |
|---|--:|--:|--:|--:|--:|
| [Speculation](cold-reads.md) instead of prefetching unique keys, before its false starts were fixed. They took 0.2 | 18.8; 19.8 | 19.0; 19.9 | 6.4; 6.5 | 6.9; 7.4 | Equal |
| One hash table that does not copy keys, for staged rows, unique values and parents | 15.7; 18.6; 17.7 | 14.8; 17.7; 17.7 | 6.7; 7.9; 7.7 | 6.1; 7.4; 7.3 | 3.9 to 2.6 |
| Entries derived once, while the row is validated | 14.8; 17.7; 17.7 | 15.0; 17.2; 17.1 | 6.1; 7.4; 7.3 | 5.8; 6.5; 6.4 | Equal |
| Idempotency keys and their rows in arenas | 12.9; 13.3 | 12.8; 13.2 | 3.5; 3.7 | 3.4; 3.6 | 2.6 to 0.6 |
| *Not adopted:* leaving parents to speculation too | 12.8; 13.2 | 13.2; 13.7 | 3.4; 3.6 | 5.0; 4.8 | Equal |
| **2eb96b3 against all changes, the new indexes included** | **19.0; 19.7** | **15.5; 15.7** | **6.3; 6.3** | **4.8; 4.7** | **4.1 to 0.7** |

Three changes concern the CPU caches, which that method cannot show. In two alternating runs on four cores their totals lay within the noise, so the evidence is only the ratio of the elapsed
times of execution and preparation:

| Change, each on top of the last | Execution divided by preparation |
|---|--:|
| None | 0.91; 0.87 |
| A pipeline of 12 batches instead of 32 | 0.85; 0.83 |
| Prefetch instructions for three submissions ahead, and for the conflict window's appends | 0.81; 0.79 |
| Tables, slots and usage found without hashing | 0.78; 0.76 |

The changes in the first five rows of the first table kept the state digest, which covers each party's metered work. The tests also replay their ledgers once without derived entries.

We expected 4.5 µs from deriving entries and resolving keys once, and got about 1. The profile is flat: no function of the executor has much more than 0.2 µs of its own, and most of that is a first access to
memory that another core wrote. Looking rows up in the parallel stage still takes 2.5 µs, signatures 1.2, and reading and hashing the batch 1.3.

## Remaining costs

    replaybench --constraints --rules --rows 300000 --transactions 4000000 --submission-size 5 --batch-size 300 --cache-mib 1024 --reads 0

One profile on four shared cores, with the data on tmpfs, of 15.2 µs of CPU per transaction:

| Part | µs | Largest items |
|---|--:|---|
| Serial execution | 4.3 | Unique and foreign keys 0.7, staging rows 0.7, rules 0.7, versions and the conflict window 0.6, confirming prefetched rows 0.5 |
| Looking rows up in parallel | 2.8 | Cache misses in the hint tables, filters and version log |
| Committing | 2.3 | Appending and hashing versions 1.4 |
| Preparing submissions | 2.1 | Signatures 1.0 |
| Sync points and merges | 1.3 | |
| Reading and hashing the batch | 1.2 | |
| Faulting in new heap pages | 0.3 | It was 1.2 in a run of 800,000 transactions with `--cache-mib 4096`, so short runs overstate the total |

Across those parts, SHA-256's compression function takes 1.4 µs and prefetch instructions 0.7. Allocation takes 0.3 and marking under 0.1, so removing the last allocation per transaction would gain little.
The largest untried step is to hash independent Merkle nodes together, which needs assembly.

*Not adopted:* an open-addressing table instead of the map of the LSM's spaces. The lookup had 0.06 to 0.16 µs in six profiles without it, and 0.06 to 0.09 in three with it.

Two runs of one executable printed different digests, which looked like nondeterministic replay. The load for the timed reads had added one batch or none: at equal heights, nine runs of three executables agreed.
With `--reads 0` that load no longer starts.

## The loader

    replaybench --constraints --rows 8000000 --transactions 0 --cache-mib 4096

| On 8 cores that other work shared, with the data on tmpfs | Thousand rows/s | CPU µs per row |
|---|--:|--:|
| 2eb96b3 | 255; 255 | 11.5; 11.9 |
| With the new indexes, the hash table and derived entries | 534; 389 | 6.1; 8.8 |
| Also with a generator that reuses its buffers, and no pause for a sync point | 528; 474 | 6.3; 6.8 |
| With all changes | 501; 487; 424 | 6.6; 6.9; 7.4 |

The rate has doubled, and lies around the target of 500,000 on a busy machine. The differences among the last three rows are noise, although the generator's share of a profile fell from 2.1 to 1.0 µs per row.
24 million rows loaded at 493,000 per second on four cores. The executor is the limit, at 1.5 to 2.3 µs per row. Over a quarter of that proves that new unique keys are unused.
