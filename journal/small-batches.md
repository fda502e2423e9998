# Small batches

**Problem.** With forty parties at 10,000 tx/s, a replica node uses 0.9 cores and a verifier 0.7, of which [about two thirds](full-size-runs.md) do not depend on the rate.

**Setup.** `consortiumbench submit --first-party 4 --rate 10000 --constraints --rules` emulates 37 parties, which gives about 213 batches per second. Three log nodes and three real parties run on 14 cores of a shared machine,
with `GOMAXPROCS=4`. Each real party has a verifier and two replica nodes without clients, and runs another build. So all builds replay the same batches at the same time. A run measures 20 s, and the builds rotate among the parties.

Emulated parties do not countersign or gossip, and the real nodes keep dialing them. So the profile lacks the verifiers' traffic with each other.

## Profile

A replica node uses 0.52 cores if it follows a sibling and 0.57 if it fetches for its party. A verifier uses 0.50. The kernel has 20 to 30%.

| Share of Go's CPU profile | Replica node | Verifier | Grows with |
|---|--:|--:|---|
| Executing | 18% | 20% | Transactions |
| Verifying signatures | 13% | 11% | Submissions |
| Committing the state | 12% | 15% | Transactions, and tables per batch |
| Receiving, decoding and appending batches | 12% | 7% | Batches and bytes |
| Prefetching rows | 9% | 9% | Transactions |
| Prefaulting the heap | 8% | 9% | The heap's growth; the processes were under a minute old |
| Go's scheduler | 6% | | Wake-ups |
| Scrubbing the ledger | 4.5% | 4.7% | Nothing: 4 MiB/s |

That profile omits the runtime's monitor thread (`sysmon`). By `schedstat` it used 0.045 cores on a replica node and 0.033 on a verifier, and caused over half of the context switches.
It sleeps while the process is idle. The next system call wakes it and resets its period to 20 µs, which starts to grow only after 50 rounds. A node that is idle between batches pays that for each batch.

## Changes

| Cores, three runs | Mean of the two replica nodes | Control | Verifier | Control | Kept |
|---|---|---|---|---|---|
| Raw system calls for peer sockets | 0.501, 0.501, 0.509 | 0.531, 0.547, 0.548 | 0.486, 0.484, 0.489 | 0.494, 0.487, 0.492 | Yes |
| A timer slack of 1 ms for the monitor thread | 0.494, 0.488, 0.495 | 0.531, 0.547, 0.548 | 0.465, 0.459, 0.456 | 0.494, 0.487, 0.492 | No |
| At most one pending wake-up of a replay worker | 0.555, 0.530, 0.554 | 0.556, 0.533, 0.551 | 0.492, 0.501, 0.497 | 0.505, 0.501, 0.499 | No |

**Raw system calls** read and write a party node's nonblocking peer sockets without waking the monitor thread. A replica node needs 7% less CPU time, and its voluntary context switches fall from about 5,600 to 3,400 per second.
A verifier gains 1%, probably because it receives batches in groups and writes files as often. Log nodes keep ordinary calls, and so do builds with the race detector.

With clients, the gain is larger. These are alternating runs of `vinterdb bench --constraints --rules --rate 2000 --duration 15s` on two parties with two replica nodes each:

| | `GOMAXPROCS=4` | Control | `GOMAXPROCS=2` | Control |
|---|---|---|---|---|
| Replica node, CPU µs per transaction | 357, 398, 390 | 432, 457, 453 | 351, 359, 347 | 407, 442, 420 |
| Writes, p50 ms | 3.5, 3.2, 3.3 | 3.1, 3.4, 3.5 | 3.3, 3.2, 3.1 | 3.2, 3.4, 3.3 |
| Writes, p99 ms | 11.5, 7.2, 7.3 | 5.7, 7.9, 9.4 | 7.8, 6.9, 5.7 | 6.4, 6.4, 6.7 |

The unchanged log nodes used 4% less in those runs, so part of the 16% is noise or an indirect effect. The latencies differ by less than their noise.

The monitor thread also takes a processor away from a thread that blocks in a system call. At its longest period, that takes 10 to 20 ms, as it does on a node that is never idle.
This matters only if blocking calls hold all processors. No run had a slow disk, data beyond the cache or forty real parties.

**The timer slack** was set from outside, in `/proc/TID/timerslack_ns`. It shows that the thread costs a verifier 6% too. Changing another thread's slack needs `CAP_SYS_NICE`, and it would always delay that takeover.

**Fewer wake-ups in the replay pipeline** was a wrong guess. Its workers go to sleep twice per batch, but suppressing a signal while another is pending changed nothing.

## Remaining costs

In the order of the CPU time that does not depend on the rate:

1. **Signatures, 0.06 cores.** About a quarter of the point additions' time is in loading table entries; the tables of 111 keys take 24 MiB. Fewer, larger submissions would save more than faster arithmetic.
2. **The monitor thread after file system calls**, about 0.03 cores on a verifier.
3. **Go's scheduler, 0.03 cores.** A replica node starts a goroutine per batch to prepare it early, and hands the reading stage to another worker.
4. **The scrub, 0.02 cores.** It decodes each batch to hash it, and makes about 16 small reads per batch. At this rate the ledger outgrows it, so it never reaches its pause.
5. **Hashing each touched table's summary for each batch, 0.013 cores.** The format requires it.
6. **Timers.** Those of schema jobs, slowness, sources and the hash index wake a replica node about 190 times per second. Their cost was not isolated.
