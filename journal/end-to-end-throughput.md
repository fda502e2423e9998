# What limits end-to-end throughput

Setup: a 32-core VM, three log nodes, one party with each node pinned to four cores, `trade` with receipts, 100,000 loaded
rows. The party's three replicas execute all SQL and each replays everything. Runs lasted 8 to 10 s unless noted. The same
build gave 38,000 to 55,000 tx/s on different instances of the VM and drifted by 10% within minutes on one, so only
alternating runs on one instance are compared, and a gain below about 8% is not resolved.

## Finding the queue

A commit took 35 to 50 ms while a read took 1 ms. The guess was the log's fsync. Timestamps along the path, in
milliseconds after the leader built the batch, at 27,000 tx/s on a slow instance:

| Read from the ledger | Apply starts | Applied | Siblings have applied |
|--:|--:|--:|--:|
| 12 | 22 | 25 | 40 |

A synced write took 0.7 ms. The goroutine that applies batches was busy for 2.7 of every 3.5 ms, and a commit waits for the
slowest of the three replicas. Raising the connections from 1,536 to 4,096 only lengthened that queue. An execution trace
showed that goroutine blocked for 185 ms per second, 157 of them waiting for its workers, which share run queues with the
SQL connections.

## Changes

| Change | Without, tx/s | With, tx/s | Decision |
|---|--:|--:|---|
| Wait for a batch's tasks instead of its workers (1f41f08) | 47,800 and 43,900 | 55,400 and 51,100 | Kept |
| Raw system calls on SQL sockets (dbe7b88) | 48,300, 47,800 and 43,900 | 48,300, 48,100 and 52,600 | Removed: no gain in two of three pairs |
| Spinning before blocking on the in-memory index's lock | 48,300, 38,400 and 43,500 | 48,800, 42,600 and 43,100 | Not kept |
| Profile-guided optimization | 38,400 and 43,500 | 42,200 and 44,100 | Not kept: it recompiles every dependency, 380 CPU-seconds |
| 10 ms between batches instead of 3 | 48,800 | 45,800 | Not kept |
| Transparent huge pages set to `always` | 45,800 pinned, 56,200 unpinned | 47,200, 62,700 | One pair each. A host setting, so no code |
| `GOMAXPROCS=8` for unpinned nodes that share the machine | 42,900 | 51,900 | One pair. Matters only on a shared host |

## Where it stands

A replica spends 67 to 87 µs per transaction: 62% in SQL connections, of which 22 points are socket system calls, 20% in
replay, and the rest in relay, ledger and index writes and the scheduler. Besides system calls and `memmove` no function
exceeds 2.5%.

An open loop at 50,000 tx/s for 25 s on a fast instance with huge pages kept the rate, but with a p99 of 297 ms: at 85% CPU
every dip leaves a backlog. A slow instance did not hold 40,000.

Unpinned, the best run was 62,700 tx/s, with `GOMAXPROCS=8`, huge pages, spinning and 10 ms batches. More cores do not help,
because applying a batch takes 11 to 21 µs of wall time per transaction. The next steps are to overlap one batch's index
writes with the next batch's validation, and to batch socket system calls across connections. With SQL spread over 40
parties, most of the 62% leaves each replica.
