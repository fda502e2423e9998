# Half a billion rows on limited disks

**Question.** Do two real parties hold 2 billion rows on 20 GB of disk per node, and sustain 50,000 tx/s on them? How long do joins and proofs take? One machine has neither the disk nor separate cores for that.

**Answer.** The load reached 489 million rows, because it ran at under half of the required rate. The network then committed 30,000 tx/s, at 1.4 times the CPU time of a small state on replica nodes and 2.2 times on verifiers.
[Capacity](../docs/reference/capacity.md#a-limited-disk) has the conditions and the resulting figures. All are single runs on shared VMs that were not screened. Their steal time changed within minutes, from 1% to over 60%.

## The load

Nodes were restarted with newer builds about every ten minutes. [Bulk loads](bulk-load.md) has the changes to replay.

| Rows per second | Bound | Change |
|--:|---|---|
| 90,000 | The nodes evicted everything, because their 24 GB of free space were under a tenth of a large file system | A limited node judges the free space by its limit |
| 140,000 to 200,000 | The second party's VMs, with 30 to 60% of steal time. Admission rightly waits for one party of two | Start again with one party, and admit the other later |
| 180,000 | Each origin's 25 ms of replay time in flight, at a commit latency of 70 ms | 100 ms while no small transaction commits |
| 290,000, in the first minute of another start | Two of three replica nodes had had 5 cores | 8 cores for all. Those are the VMs of all later figures |
| 170,000 to 190,000 | The verifier's VM now had 25% of steal time, and reads of the store took up to 430 ms | Below |
| 220,000 | The verifier's serial stage | None |

The 489 million rows took 65 minutes, of which about 20 were restarts and other runs. At 220,000 rows per second, 2 billion take two and a half hours.

- **SeaweedFS compressed a fifth of its 8 MiB chunks again**, because their first 128 bytes were compressible. A range request into such a chunk took 80 to 230 ms instead of 2. Objects now have the content type `application/zstd`,
  and we uploaded the affected versions and runs again. We had first blamed the gateways' steal time, and added gateways for no gain.
- **Filling the VMs' memory did not reduce their steal time.** The guess was that freed page cache returns to the host and faults again. The first touch of a page did take 10 µs.
- **The benchmark's own resumption scanned whole tables**, because the planner used only the first of several bounds on a key. It now intersects them.
- **The default quota stops a party at about 250 million rows an hour**, so the benchmark's genesis file raises it.

## Joins

| Node | Rows, million | Load | Result | Cause, and change |
|---|--:|---|---|---|
| Replica node | 374 | The bulk load | State installed in 50 s | |
| Verifier of the admitted party | 433 | 15,000 tx/s for the first minute | 294 s | 21 s for the state, and most of the rest for 6 GB of batches that its source had not sealed. A verifier now seals all but 512 MiB |
| That party's replica nodes | 433 | The same | Did not finish | They fell back to indexing every row while their verifier was joining or busy. They now wait |
| Replica nodes | 433 | None | 219 and 251 s | The heights after the base read their cold predecessors one at a time. They are now prefetched |
| Replica nodes, after these changes | 489 | None | Ready in 41, 85 and 149 s | The second had a VM with 60% of steal time. The third started beside the first, and a verifier serves one plan at a time |
| Verifier, replaced | 502 | 30,000 tx/s | State in 132 s, current in 330 s | It then replayed the backlog on a slow VM |
| Replica node, replaced | 502 | 30,000 tx/s | State in 215 s, never current | Its VM had 60% of steal time, and could not replay that rate |

## Transactions

Two of the six replica VMs had about 60% of steal time and a third 30%. Their clients moved, so three or four nodes served all of them, at 3 to 3.9 of their 4 cores.

A first run had each load generator on its node's VM, and passed all checks. It committed 9,991, 18,659, 27,076 and 36,580 tx/s of 10,000, 20,000, 30,000 and 50,000. One generator starved on its single core, which made the p99 10 s.
At 30,000 tx/s, the generators on the four better VMs had a p99 of 42 to 85 ms in sampled seconds. The later runs had the generators on two further VMs.

| 150 s each, 30,000 tx/s offered | Committed | p50 ms | p99 ms | p50 with an old row | Slowest verifier's lag, p99 s | Verifier's CPU µs: party 1, party 2 |
|---|--:|--:|--:|--:|--:|--:|
| Control: 100,000 rows and no archive, for 45 s | 30,048 | 33 | 150 | 39 | 0.3 | 23, 37 |
| 489 million rows | 29,868 | 52 | 1,581 | 87 | 0.4 | 51, 80 |
| A verifier and a replica node are replaced | 28,302 | 2,064 | 7,406 | 2,097 | 256 | 59 |
| They catch up | 27,007 | 2,474 | 8,847 | 2,523 | 141 | 63, 114 |
| `CREATE INDEX` on 221 million rows | 19,528 | 10,027 | 10,486 | 9,503 | 25 | 113, 145 |

- **The control committed 48,532 of 50,000 tx/s** at a p99 of 3.1 s, so these VMs could not have met the target with any state.
- **The run of ten minutes has no checks of its rows.** The two slowest replica nodes ended over 80,000 heights behind. We stopped them, and the check `convergence` failed, which skips the later ones.
  The clients had seen no wrong answer. Queries afterwards found equal digests on the other four nodes, no alarm, and 3,904 contiguous countersignatures across the verifier's replacement.
- **The index job did not yield.** It visited about 220,000 rows per second on nodes that were already refusing transactions.
- **Open loops mostly queued instead of being refused.** With a fixed number of connections, each node's queue stayed near its 50 ms, and the backlog built up in the generators.
- **At a replica node, building witnesses was 9% of the profile**, and verifying the objects that the verifier had written was 5%. A verifier spent 16% on building its covering filter, a quarter of an hour after its start.
- **The heaps reached their limit of 12 GiB** during the replacements. We did not measure what the collector then cost.

## Proofs

| State | A row | An absence among random keys |
|---|---|---|
| 434 million rows, idle, 7 base runs | 3.1 to 3.3 KB, in 65 to 297 ms | 11.9 to 12.3 KB, in 109 to 475 ms |
| About 505 million, under load, 11 base runs | 3.3 to 3.5 KB, in 201 to 651 ms | 19.6 to 24.9 KB, in 355 to 440 ms |
| The same while one of the two verifiers was joining, so without a new quorum statement | 3.2 KB, in 5.5 to 5.9 s | 25.0 KB, in 5.2 to 5.5 s |

## Where a verifier's CPU time went

One profile of 10 s under load had these costs, which a small state without an archive lacks or has less of. Only the third has changed since, and the ratio was not measured again.

| Share | Cost | Finding |
|--:|---|---|
| 14% | Sealing the ledger | The dense level takes 1.8 times as long, and saves 4% of the archive forever. Kept |
| 11% | The scrub of version objects, with its requests | It is a share of a core that grows with the rows, so that a pass takes a week. It already yields to a lagging replay |
| 7% | Faulting in the heap | A verifier's heap [now grows less](lagging-nodes.md#each-change), and reaches its limit only above about 9 GiB of live data, instead of 4 |
| 5.5% | Filters of base runs, before the covering filter existed | We estimate that this and the build cost 35 s of CPU time per start, so the filter is still not stored. Sorting a million hashes before adding them to 686 MiB took 25 ns each instead of 21 |

A third of a replica node's witness building searched each base run's filter for an absent key. The covering filter cannot replace that, because a witness must cover the false positives of nodes that lack one.

## What stands in the way

| Obstacle | Next idea |
|---|---|
| The load's serial stage, 2.6 µs per row before steal time | It has [since halved](bulk-load.md#prestaged-inserts). Repeat the load |
| A verifier's CPU time, 2.2 times that of a small state | None that would reach 1.25: compression alone is a fifth |
| Schema jobs beside an overloaded party | Pace their steps by the nodes' queue delay |
| An absence proof under load, already at its limit | Fewer runs in the key index's recent part |
