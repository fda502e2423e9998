# A state larger than memory

## Method

The first measurements by row count loaded and measured in one process, dropped the state from the page cache every second, and built the key index
between batches. That hid three things: what a start costs, how the heap behaves under a limit, and the time of a whole proof.

`replaybench` now keeps its data directory, reads batches from a real ledger store, and runs each measurement as a new process in a memory control
group (f8a7b55). The limit is 2 GiB at every size, so 200 million rows have about the ratio of data to memory that 2 billion have on 16 GiB. A node
needs about 1 GiB whatever its size, so no limit can be below the 0.25 GB of a million rows.

The first start on 100 million rows showed the largest problem, the [rebuilding of key filters](state-indexes.md#key-filters-at-scale). The same state
showed that a [scrub pass](state-transfer.md#scrub) would take months.

The final series ran the small sizes beside the large one, so that they would meet the same interference. That worked for 100 million rows. The small
runs had nearly ended when 200 million began, which then came out cheaper than 100 million. The ratio also depends on the baseline: a run that is
long enough to include compaction grows a million rows to seven. [The figures](version-1-figures.md#cost-by-row-count) therefore give both baselines. Next time,
alternate two sizes on an otherwise idle machine.

## Defaults

The capacity model asked the operator for `cache_mib = 4096`. The default of 256 gave no filter above 130 million random keys. With 4,096, the heap
could reach twice its live size, with nothing tying that to the machine. A node now takes a quarter of its machine or container for caches and
gives the garbage collector a soft limit of three quarters (9d769d6). Raising the fixed default instead would have broken small containers.

## What grows with the data

We listed the map fields and the conversions to 32 bits, and read how those keyed by a row, transaction or height are bounded. Heap profiles of
the three roles, 590,000 transactions and about 220,000 batches apart, differed in the conflict window, which was still filling, and by at most 7 MB
at any other site. We found no memory that grows per row, transaction or batch, apart from the upper
bitmap nodes and Pebble's file metadata, which the model counts. Two costs grew in time instead:

- The lookup of a transaction hash searches one run per million transactions of the party. Bisection reads 13 pages of a run, which at 3,000 runs is
  an estimated 3 s. Interpolation reads fewer than 2.5 (ff3c670). Merging the runs would cost every transaction for the sake of a rare lookup.
- A merge of the key index wrote gigabytes and synced them once, on the disk that the ledger syncs to. It now syncs every 32 MiB (92ce65e). We did not
  measure the stall that this prevents.
