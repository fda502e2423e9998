# Simulating the whole network

## Problem

Of 504 bugs, 62 were in fork recovery and membership, and only the log's consensus ran in a simulator. The fault suite has no dishonest node, admission or recovery.
It needs minutes of real time on many cores, a kill loses no write, and a failure cannot be repeated.

## Options

| Option | Result |
|---|---|
| Rewrite the protocols as state machines without I/O, for the log's simulator | Not tried. It repeats exactly, but covers only what has been rewritten, and most bugs lay between components |
| The production code under `testing/synctest` | Chosen. The product needed about 200 changed lines: `nodeconfig.Machine`, a MySQL server without epoll, and the mutexes below |
| A workload and checks of its own | Rejected. The fault suite now reaches its nodes through `fault.Backend`, and both share clients, rounds and checks |
| All seeds in one process | Rejected on reading the code: the shared zstd encoders own channels, which belong to the first clock that uses them. A process per seed also survives a panic or a stopped clock |
| Pebble's `MemFS` as the disk | Rejected on reading its source. Its crash image counts all surviving data as synced, so a kill cannot be followed by a power loss, and each sync copies the whole file |
| Disk operations that take virtual time | Not built. The stores hold mutexes across their syncs, rightly, and a waiter would stop the clock. Faults strike at a chosen disk operation instead |

A goroutine cannot be killed. A killed node loses its sockets, its machine continues on a copy of the disk, and the old goroutines shut down unobserved.

## Cost

A virtual second took about 0.2 s of one core, at 50 transactions a second. In a profile of one seed, TLS handshakes took 20% and checking signatures about 20%; nothing else stood out.
The clients think 300 ms longer than in the fault suite, because each batch is signed, verified and replayed up to 17 times in one thread.

## Mutexes that stopped the clock

`synctest` advances time only while every goroutine waits for a channel, a timer or a condition. The watchdog's dumps showed:

| Mutex | Held across | Change |
|---|---|---|
| `Subscriber.recordContact` | A survey of the peers | `notify.Mutex`, whose waiters honor their context |
| `transport.Conn.writeMutex` | A write to a full socket | `notify.Mutex` |
| `state.Store.pruneMutex` | A repair from a peer | `notify.Mutex`; pruning has to wait |
| `verifierclient.Client.mutex` | A read of pruned history, in the path of every receipt | [A bug](bugs/old-statement-reads-pruned-history.md), fixed |
| `state.catalogCache.mutex` | A read of a pruned catalog | [A bug](bugs/pruned-catalog-blocks-snapshots.md), fixed |
| Pebble's, after a failed manifest write | Forever, on purpose | None; Pebble has since left the write path |

The watchdog once reported a deadlock that was none: a goroutine leaves its bubble while it assists the garbage collector, and this one held a mutex. It now counts such goroutines, and needs two dumps in a row.

## Reverted fixes

Each fix was undone in today's code, by reversing its commit (marked *) or else by disabling it at one place. The first column of results is the default run, with 16 seeds of 8 faults of all kinds.
The second has 24 other seeds of 1 to 4 faults of the related kinds. The unmodified code passed the default run, and 24 seeds each of the forks with rotations and of the replacements. No disabled fix was checked against its own regression test, so a miss can also mean that a later mechanism covers the bug.

| Bug | Default run | Related kinds | How it failed, or why it probably did not |
|---|--:|--:|---|
| [majority-without-leader-cannot-commit](bugs/majority-without-leader-cannot-commit.md) | 2 | 24 | A party committed nothing for 60 s |
| [fork-hidden-by-key-rotation](bugs/fork-hidden-by-key-rotation.md) | 1 | 11 | No alarm after the partition healed |
| [idle-ledger-grows-in-sibling-partition](bugs/idle-ledger-grows-in-sibling-partition.md) | 0 | 3 | 21 heights in 5 idle seconds |
| [change-ignored-after-recovery](bugs/change-ignored-after-recovery.md) | 1 | 1 | A replica node never again learned a countersigned height |
| [old-log-disk-knows-only-retired-peers](bugs/old-log-disk-knows-only-retired-peers.md) | 0 | 1, then 5 | A log node never became ready |
| [node-misses-log-replacement](bugs/node-misses-log-replacement.md) | 0 | 0, then 1 | A party that had been down stayed stale |
| [countersignatures-skipped](bugs/countersignatures-skipped.md) | 0 | 0 | It needs two rotations of one verifier and then the loss of its disk |
| [key-rotation-not-repeatable](bugs/key-rotation-not-repeatable.md) | 0 | 0 | The simulation kills nodes, but never the command |
| [recovery-from-shorter-ledger](bugs/recovery-from-shorter-ledger.md) | 0 | 0 | The verifiers' ledgers are nearly always equal when the log is lost |
| [recovery-without-own-verifier](bugs/recovery-without-own-verifier.md) | 0 | 0 | Unknown |
| [settled-fork-alarms-again](bugs/settled-fork-alarms-again.md) | 0 | 0 | Unknown |
| [pruned-replica-cannot-restart](bugs/pruned-replica-cannot-restart.md) | 0 | 0 | It needs a sync point and pruning during one catch-up, which takes almost no virtual time |
| [added-log-node-is-ready-too-early](bugs/added-log-node-is-ready-too-early.md) * | | 0 | The same: the successor catches up at once |
| [damaged-hash-index-is-never-repaired](bugs/damaged-hash-index-is-never-repaired.md) * | | 0 | The checks allow a node with a damaged file to stop |
| [old-heartbeat-reads-pruned-history](bugs/old-heartbeat-reads-pruned-history.md) * | | 0 | It needs a joined node, and these runs were too short for a join |
| [locks-vanish-after-pause](bugs/locks-vanish-after-pause.md) * | | 0 | No client checks `NOWAIT`, and a pause stops no timer |

The figures after "then" are from the same seeds once half of the replacements took all log nodes or all but one. So it found 6 of 16, in at most 64 runs each. Its strength is availability and detection after membership changes; it is weak where a bug needs CPU time or a rare sequence.

Four planted defects show that the disk loses what it should. The fault suite's kills lose no write.

| Omitted sync | Failed seeds of 16 | First symptom |
|---|--:|---|
| Of each small file that is replaced atomically | 15 | A node cannot start |
| Of a log node's ledger | 13 | A saved batch is lost, and the parties flag a fork |
| Of the state's logs | 10 | `corrupt_state` without damage |
| Of directories | 5 | A node cannot start, or lacks a table |

## Open bugs of fork recovery

Fixed schedules reproduce three, each with all 9 seeds tried, and were expected failures until [anchors](trust-anchors.md) fixed them: [late-node-takes-retired-keys-branch](bugs/late-node-takes-retired-keys-branch.md),
[empty-node-contradicts-its-party](bugs/empty-node-contradicts-its-party.md) and [empty-node-accepts-expired-recovery](bugs/empty-node-accepts-expired-recovery.md). The schedules were written from the reports.
The random faults cannot reach them, because they start no retired log node and approve no competing or unused recovery. Those faults should be added once the bugs are fixed.

## New bugs

A run of 208 seeds, with 3.1 virtual hours in 9 minutes on 12 shared cores, had five failures. Two were [a new bug](bugs/rebuilt-log-node-waits-for-replaced-peers.md), and one was the mutex of the catalogs.
Two were errors of the simulation. It proposed a recovery only at verifiers, although a replica node whose verifier was down had a longer ledger. And it expected a second alarm about a verifier that
was already accused. After the fixes, 91 further seeds passed. No run of the unmodified code has shown lost data or a wrong answer.

## Repeating a seed

The plan was to pass seeded random sources to the nodes. They would not have sufficed: the runtime draws the order of `select` cases, of map iteration and of simultaneous timers from a source
that no program can seed. So only `crypto/rand` is seeded, by `testing/cryptotest`, and a script builds the test with an overlay on the runtime, which also seeds `math/rand/v2`.

| Step | Seeds whose two runs had identical logs |
|---|---|
| One thread, seeded network, disks, faults and `crypto/rand` | 0 of 3; the times differed within the first seconds |
| The runtime's random source is a counter, nothing preempts, and the collector runs only while all goroutines wait | 2 of 6 |
| Also equal addresses, by a collector that stops the world and no other allocation | 1 of 3. A wrong guess: a trace showed that addresses can differ before the test starts. It was not committed |
| Instead, a pointer is hashed as the order in which it was first hashed | 11 of 12 |

The one that differed did so after 1.9 virtual seconds, with a load average above 60 on 32 cores. The cause is unknown; the watchdog's dump after two real seconds without progress is a suspect.
The two failing seeds that were repeated, with debug logging, failed in the same way.

`go test` keeps the unmodified runtime, because the script edits the runtime's source by pattern, and a Go release can break that. It then stops with the pattern's name.
